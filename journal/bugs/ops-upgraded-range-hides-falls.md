# After an upgrade from 341c992, new collectors never saw a signal fall

Found by the tester of the operator's tools.

**How it showed.** Two of three collectors were replaced after the upgrade. `dsl_snr` then fell from 30 to 3, and read as healthy.

**Cause.** The conversion left the range of healthy levels at zero. It went into the reserve, and successors took zero for an old good level.

**Fix.** The range starts at the level. Baselines of formats 4 and 5 may have such a range, so a gauge's is dropped at a load if it is nearer to zero than to the level. The reserves are then renewed.

**Test.** `TestABaselineOfVersion2HasNeverBeenAtZero`, `TestASignalsRangeDownToZeroIsDroppedFromVersion5`.

**Cost.** A gauge that really had ranged over half its level forgets that once. The tester of the fixes showed the false alert that can follow, which is a known issue. We kept the repair, since a hidden fall is worse. The wrong range fades by itself, and after about three days is too narrow for this repair, though still too wide. Only builds since the release made it.
