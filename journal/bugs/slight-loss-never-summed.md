# Loss of 8% went unnoticed for hours

**Found by** the project's own figures.

**How it showed.** 6 of 27 probed lines alerted in two hours.

**Cause.** The count bet on 20% loss, which gains almost nothing at 8%. A member also stopped looking once that evidence faded, and has a turn only every 26 s.

**Fix.** A fourth count weighs 7.5% against 3%, and a member keeps its fast pace while that shows a sign. All 27 alert, at a median of 22 minutes.

**Test.** `TestEightPercentLossAlertsWithinAnHourAndThreeDoNot`, `TestSlightLossAlertsAndIsHeld`.

**Cost.** A suspect line gets the probes of a faulty one. The mean load of healthy lines stayed at 0.97 a second.
