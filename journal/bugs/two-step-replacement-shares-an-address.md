# A device that is replaced in two passes leaves two blind lines

A tester found it on real processes: x4-netbox-two-step-replacement-blind. **It is open,** and 4e807e19 has it too.

**How it showed.** Addresses came from leases. L10 became L10-old in NetBox, a pass ran, and a new device was entered as L10. Both lines then had the address, and were blind.

**Cause.** A rename carries the lease to the new name, and the retired line keeps its own copy, which returns with it. No fix was tried.

**Test.** `TestKnownIssueALineThatReturnsAfterItsRenameSharesItsAddress`.
