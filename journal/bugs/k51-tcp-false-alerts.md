# False alerts from TCP probes after a change of inventory (K51)

Found by the project's own [audit on machines](../audit-machines.md).

**How it showed.** Twelve seconds after a change of inventory, single honest collectors gave p-values down to 4e-10 on nine healthy lines. With two liars in a committee of five, that made 47 false alerts.

**Cause.** Not proven. The change moves the moment at which each line is probed, and so its delay on a busy machine. The tolerance of that delay was then 10%.
It has since become 50% or 10 ms, and a delay that less than doubles must now outlast a spell.

**What was run.** Five collectors probed 140 to 240 lines by TCP, once a second, as separate processes. Two of them called every line faulty, so that one honest outlier was an alert.
The inventory changed 11 times in 633 windows of 1 s, on a machine with 32 cores and a load of up to about 170. None of the 120 lines that stayed alerted or was blind in any window.

It did not show, so it is no longer listed. The probes went over loopback, and not between machines. There is no test.
