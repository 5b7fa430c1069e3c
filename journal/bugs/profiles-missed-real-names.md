# The profiles missed names that their sources have

**Found by** a tester of the metrics.

**How it showed.** A DOCSIS 3.1 modem alerted when it changed channel. An ignored deviation was tested under its real name. A flood of `in_error_packets` read healthy.

**Cause.** The tables were never run against their sources. Patterns compared whole words, so punctuation counted, and an ignored name could have no unit.

**Fix.** All 1,600 objects of ten MIBs were run through the profiles, as written and in snake case, and the names that fell to a guess were added. So were names from the sources of node_exporter, ping_exporter, smokeping_prober and OpenConfig. Patterns now match the folded name. A new profile, `errors`, has errors that are counted in packets, since guesses are frozen. A metric that stops being traffic forgets its sessions. The makers' GPON MIBs were not checked. Both DSL2 MIBs keep the data rate of L0 in power saving, so that needed no change.

**Test.** `TestRealNamesMeanTheSameInAnySpelling`, `TestErrorsThatWereTakenForDownloadsAreTestedOnceDeclared`.

**Cost.** Some names that were guessed are now declared or ignored.
