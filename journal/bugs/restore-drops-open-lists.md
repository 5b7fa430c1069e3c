# A restore dropped late alerts that had been read

The manual of 0.5.0 admitted it.

**How it showed.** A list was open at the backup. After the restore its alerts were in no answer.

**Cause.** The restore deleted them, since the list might have ended differently.

**Fix.** They stay, in `late/so-far`, histories, reports and `alerts --late`. [Why `late` still answers 410](../what-a-restore-keeps.md).

**Test.** `TestARestoreKeepsEveryLateAlertThatCouldBeRead`, `TestAReaderGetsTheAlertsOfAListThatARestoreCutShort`.

**Cost.** Such a list has no digest.
