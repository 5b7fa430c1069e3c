# A repaired port left tickets for a few of its lines

**How it showed.** On real collectors with windows of 2 s, a port lost 10% of its pings, died, and was repaired. Eight windows later, three or four of its lines had tickets of their own.

**Cause.** A simulated committee gave the same story, with windows of 10 s. After an outage alone, all lines passed at once. After three minutes of loss and then an outage, up to half had no verdict for 3 to 15 windows, as lines that keep failing do. The tracker took the last of them for what the repair had left, and gave them tickets.

**Fix.** Before a page is taken apart, collectors are asked about some of its blind lines. Those that work again count as mending, so the page waits for them. It does so for at most 32 windows after its other lines last alerted.

**What failed.** The first bound left out only lines that had failed four times of late. Four lines that failed in turn then kept the page open for good.
To let such lines go with no ticket was not tried: enough of them in one port would open an incident for blindness.

**Not run.** The story on real collectors again.
