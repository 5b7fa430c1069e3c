# A line that its relay had not heard of read healthy

This is relay-missed-edit-reads-healthy.

**Found by** a tester.

**How it showed.** A relay was cut off from the voters, and a line was added. Its pings passed it, while the relay confirmed samples of its fault.

**Cause.** The relay's answers to pings vouched for the member's lines, and not for its own.

**Fix.** Each connection lists the relay's lines, and ends when they change. A line that is not listed, or whose states have not been restored, is not called healthy.

**Test.** `TestALineThatTheRelayHasNotHeardOfIsNotHealthy`.

**Cost.** A new line is blind until its relay hears of it, in about 2 s. A relay of 0.7.0 lists nothing, and is trusted as before.
