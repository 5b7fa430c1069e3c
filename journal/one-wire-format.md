# One change of the wire format for storms, off lines and places

## The problem

Three pieces of work each needed to change the report: storms are bound by its bytes, a line that has lost power needs a fourth verdict, and a port needs a p-value of its own. Fleets are upgraded gradually, so each change of format must be read for a long time. They were therefore designed together, before the work forked.

## The report

| option | for | against |
| --- | --- | --- |
| A new protocol name in the handshake | Clean | Reports are held, passed between aggregators and spooled as bytes, so each copy would need its version beside it. |
| New kinds of frame for off lines and places | No change to the report | A report would come in parts, and a view could have one without the other. |
| **A second form, marked by a varint that no first form begins with** | Every copy says what it is. | Two short decoders |

A calm report keeps the first form, which is shorter for it.

**The encoding loses nothing.** A trial had rounded inside the encoder. But aggregators encode again when they put a report on another list of lines, and JSON reports go through the same code. Evidence would then have depended on where a report had been. So `Report.Coarsen` rounds, once, at the sender, and the encoder only notices that every value is on a level.

**The levels** are an eighth of an octave apart, counted from 1e-12, so that a clear fault stays clear. The first plan ended there. But the search for liars tells 1e-18 from 1e-12, so one more level keeps that.

**The commonest level takes no room.** A storm of dead lines has one level throughout. For 3,500 lines that is under 20 bytes, and not 7,000. With varied p-values it is a byte a line. Both sizes are asserted in `findings_test.go`.

**Off lines are a subset of those with no data,** in memory. A third list beside the others would have made every reader that does not know of it take an off line for healthy. As a subset, such code takes it for a missing verdict, which is also the rule when only a minority says off.

**A place is a 64-bit key.** A position in the list of lines would be shorter, but mergers have no inventory, and positions move with every edit. Calm reports list few places. A report may list one for every eight lines, which fits the old bound on its size, so no allowance changes. Keys must ascend, or one liar could vote twice.

## The annex

Off lines and places are committed in the same command as the set, so they are decided once, with it. `quorvet-window/1` stays as it is, and they have a chain of their own, which skips the windows that have neither.

- Off lines are stored as differences from a base, by the code that blind lines already had.
- An off line ends no active fault, and begins none. Counting it as blind would have made every household that is off for the night owe its anchors.

**A wrong guess:** I added `off_lines` to every answer. A test of the exact bytes failed, rightly: the first promise is that a window reads the same at any time, and that includes after an upgrade. The state now notes the first window that was decided with an annex, and earlier ones are served as they were.
