# A leader with 50,000 pages passed its stated memory

It was a known issue, from the runs on [storms of incidents](../incident-storms.md).

**How it showed.** With 2 million lines and a rule that paged for 50,000 of them, the leader took 664 to 739 MiB, where 628 are allowed.

**Cause.** The manual allows more memory if lines have addresses. The runtime's limit was raised for any fact, and a rule needs labels. So the limit was 588 MiB, and the process takes about 80 more.

**Fix.** Only addresses raise it. The notifier also keeps less of each incident, and lists at most about 8,000 alerts at a time. The leader then took 591 and 593 MiB. See [the runs](../a-storms-way-to-its-pages.md#50000-pages).

**Test.** `TestOnlyAddressesEarnTheLargerAllowanceOfMemory`. No test measures the memory itself.

**Cost.** A voter whose lines have labels and no addresses collects garbage sooner in a storm. With 50,000 pages, the leader took 73 to 77 core-seconds to deliver them, and not 47 to 49.
