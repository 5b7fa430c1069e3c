# After a restore, followers skipped the late alerts that it had kept

**Found by** the record check, which compared `alerts --follow --late` with `N/late/so-far`.

**How it showed.** Several late lists were open at a backup, and a later one had alerts. A follower that came to the earlier ones went on from the restore, and never got those.

**Cause.** The `next` of a 410 jumped to the end of the lost lists, over the kept ones among them. The older test had its kept list second, where no jump is made.

**Fix.** A jump stops at the next kept list.

**Test.** `TestAFollowerSkipsNoListThatARestoreCutShort`, from every start.
