# Profiles for real exporters

**The problem.** Outside the MIBs, names were guessed. A margin that rose, a cell's number that changed, 1 dB of light in milliwatts and a bit error ratio that doubled each alerted for good.
Of 16 such metrics, 11 alerted for a harmless change and one was blind in its fault. With the profiles none does. `TestAnExportersMetricAlertsForAFaultAndNotForAHarmlessChange` has them.

| profile | read from |
| --- | --- |
| `tr181` | BroadbandForum/cwmp-data-models: the full XML of TR-181 2.22, and three parameters of TR-098 1.8 |
| `openwrt` | openwrt/packages: the collectors ltq-dsl, wifi, mwan3 and modemmanager |
| `mikrotik` | akpw/mktxp's collectors, and a copy of MIKROTIK-MIB's tables for LTE and optics |
| `mobile` | The LTE names in those three. The list of a cell's identifiers is from general knowledge. |
| `radius` | FreeRADIUS's dictionaries for RFC 2866 and RFC 4679 |
| `optics` | transceiver-exporter's README. The other spellings, and those of error ratios, are from general knowledge. |
| `starlink` | danopstech/starlink_exporter |
| ZTE, in `gpon` | Its MIB was not found. The scales and the codes for no reading are those that public pollers use. The wrap under -30 dBm is inferred from the scale. |

None has met real equipment, and the tolerances are this project's own.

**Choices.**

- Light in watts is not turned into decibels. That would void its saved baselines and anchors, and a reason would show other numbers than the poller's. It gets 2 dB as a share of its level.
- An identifier is known by the end of its name, and only if nothing else declares it. To match it anywhere would ignore `snr_channel_id_3` and `errors_by_vlan`.
- TR-181's `Status` is left to the guess, which reads its words rightly.
- The end of a RADIUS session is ignored, since a timeout sends it too. The line is blind when its records stop.

**The upgrade.** The release saved baselines for all 16, with a fault in each. Under the profiles no faulty line reads healthy, no healthy one alerts or is blind, and each repair ends its alert.
