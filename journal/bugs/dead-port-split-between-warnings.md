# A dead port was split between two warnings, and never paged

**Found by** the tester of pages. The release has it too.

**How it showed.** A node had a small warning. Five to ten minutes later one of its ports died, with twelve lines polled once a minute. Nine lines opened a warning, and three joined the node's.

**Cause.** New faults were counted together across incidents only if each of those had ten lines.

**Fix.** That exception is gone: the new clear faults of every incident that has not paged for them count.

**Test.** `TestASmallPortPagesOnceWhateverWarningsItsNodeHas`, of whose 1,080 draws about 60 failed.

**Cost.** One more pass over the troubled lines in each window that has a warning.
