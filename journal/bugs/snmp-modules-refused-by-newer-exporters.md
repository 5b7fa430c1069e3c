# Exporters from 0.23 on refused the shipped SNMP modules

**Found by** a reader of the exporter's source (H5).

**Cause.** That version moved credentials under `auths`, and modules under `modules`. Each version refuses the other's form, so one file cannot serve both.

**Fix.** Both forms are shipped.

**Test.** `TestTheModulesForNewerExportersAreTheSame`. Version 0.29.0 was run by hand on the new files, in `TestTheShippedSNMPConfigWalksWholeDevices` and three testers' cases for DSL and Huawei. All passed. CI has only Debian's 0.21.

**Cost.** A change to a module is made twice.
