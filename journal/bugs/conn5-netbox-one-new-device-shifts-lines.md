# One new device in a chain of renames gave every line its neighbour's device

**Found by** a tester, as `conn5-netbox-one-new-device-shifts-lines`. 0.7.0 has it too.

**How it showed.** L37, L38 and L39 became L38, L39 and L40 in NetBox, and a new device got the name L37. The three lines got other devices' addresses and customers. The dead L39's ticket ended, and its device became a new line that never alerted.

**Cause.** An object with no line took the line of its name, whatever its facts. That left the next object with none, and so on down the chain.

**Fix.** One rule, in `netbox/award.go`: a line goes to whichever of its two objects fits it better, by address and then by the other synced columns. Having no line of one's own only breaks a tie. A new object waits for its name, and each pass says so.

**Rejected.** Letting the new device take the first line, and ending the chain there. The second object then has no line, and looks new to the next pass. So the shift would go on, at one line a pass.

**Test.** `TestALineKeepsItsDeviceThroughRenamesNewDevicesAndNewIDs`, on 60 seeds, `TestAChainOfRenamesEndsWithALineForTheNewDevice` and `TestAReplacementTakesOverTheLineUnlessTheOldDeviceStillHasItsAddress`.

**Cost.** A replaced device that stays on the list under another name, and still fits its line better, keeps that line. If it is dead, its ticket stays and its successor is not watched until it is taken off the list or loses its address.
If a rebuild comes in the same pass as a change that makes a neighbour fit a line better, that line follows its old id.

**Left.** With no column that tells devices apart, such a chain gives the same list as a rebuild with a device inserted. It is taken for the rebuild.

## Partly undone

A second tester found that the rule above broke a plain replacement, if a serial column is synced: the old device won by its serial. Its successor was never watched (x3-netbox-replacement-never-watched), or both lines shared an address and were blind (x3-netbox-replaced-leased-line-goes-blind).

So against an object with no line, only the address now keeps a line. `TestAReplacementTakesOverTheLineWhateverTheOldDevicesOtherColumns` shows that.
Where no addresses are synced, the chain shifts again, as in 0.7.0: `TestKnownIssueANewDeviceShiftsAChainOfRenamesIfNoAddressesAreSynced`. The random test no longer gives a new device a line's name on those seeds. A second reader refused a wider cut, and accepted this one.
