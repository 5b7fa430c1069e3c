# A test of a new leader's last call failed once in 300 runs

**Found by** a run of the window's tests on a busy machine. `TestANewLeaderMakesItsLastCallOnceEveryCommitteeHasAView` took 938 ms of simulated time, and not 803.

**Cause.** The rig started its nodes, and then elected a leader. A node that looked in between began its time with a leader 0.75 s later. At the close, 10 s on, it rightly still waited for collectors that return from an outage.

**Fix.** The rig elects first. A second reader checked that.

**Test.** That one failed 5 of 1,500 runs on four threads before, and none of 2,500 after.

**Cost.** None.
