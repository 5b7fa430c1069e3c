# Cheap calm series

**Problem.** A series took 2,260 bytes with its stream and its waiting samples, and took the full test two or three times a window.
A fed collector of 3,500 lines and 5 metrics should need 0.3% of a core, 14 MiB and 0.2 GB of writes a day, with no loss of recall or validity.

## Options

| option | result |
| --- | --- |
| An envelope in place of the forecast: no sample outside it, so p = 1 | Not built. It can be proved for a plain gauge, but not for a counter's spans or for errors, and it is the test's logic a second time. |
| Keep the forecast's result, so that learning only commits it | Shipped. It saves the same pass for every kind of metric. `Close` now takes this path too, so the labs run what a collector runs. |
| Skip the learning too, in three calm windows of four | Not built. Only two of the benchmark's five metrics would qualify, for an estimated eighth of the time. It would learn noise mostly from noisy windows. |
| A struct for calm series, and pointers to the rest | Not built for series. Each kind of metric uses other fields, so it would take an estimated 550 bytes. Shipped for streams and bindings. |
| Store only the words of a series that are not zero | Shipped. It loses nothing, whatever fields are added. A series takes 29 to 65 words of 173. |
| An allocation for each packed series, and a forecast as a patch to it | Lost: 1,658 bytes against 1,241. A patch was two thirds of its series. We had guessed half. |

## What each change gained

`go test ./internal/collector/detect -run '^$' -bench Plant` times a window of 17,500 series, from intake to learning. It checks every window's alerts.
The builds ran in turn, twice, as the machine's load rose from 16 to 109. Bytes in the middle rows include up to 130 of free pages.

| after | ms a window | bytes a series |
| --- | --- | --- |
| The start | 77, 78 | 2,258 |
| Packed pages, and one test a window | 50, 50 | 1,241 |
| Streams share their identities, and only rivals have a rival's state | 42, 52 | 1,060 |
| No logarithms for errors that did not happen; faster packing | 36, 44 | 1,067 |
| A binding's rare fields apart; one set of verdicts; each page freed once it is read | 34, 46 | 851 |
| A storm on every series, at the start | 110 | 2,741 |
| The same, at the end | 69 | 1,449 |

So a storm on every series adds 10 MiB to the 14 MiB that these take when calm. Most of it is the times of the last minute's troubled samples.

**The price of dropping forecasts.** A forecast is a second copy of every series, 6 MiB here, and a write each second voided about a third of them.
So a collector with up to 25,000 series that are fed four times a window tests them at the close. Its report is later by that test, about two thirds of the time above.
Larger, slower and probing collectors still forecast. Simulated ones close each window as soon as it is fed, so the demo's latency lacks this time.

**Wrong guess.** That a `sync.Pool` could hold one metric's free pages between windows. A collector's frequent garbage collections emptied it, and refilling it caused more.
The benchmark showed nothing, but a real process made 5 MB of pages in 80 s.

## The same answers

These ran on the old and the new code, on unused seeds. Their outputs were the same, byte for byte.

- All 387 drills, with seed 8801. The new code had packing and the single test, but not the later changes.
- `calibrate --lines 500 --windows 500 --seed 8804`.
- `audit/trial --seed 8805 'lines=40,'`, a small part of the trial.

Two answers can differ by design. A collector's report now allows for a dead line in the window itself, as the labs' `Close` always did.
And `Close` now judges by what the metric's lines had in common before the window, as a collector's report always did.

## Writes to disk

Deflating cut a save from 535 bytes a series to 135. zstd saved 8% more. At one save in 30 windows that is still 0.68 GB a day.
`lab/detectors stale --seed 8802` shows what older baselines cost after a crash, with no help from the cluster:

| windows since the save | of 578,880 healthy windows, alerting | blind | of 164,160 faulty ones, healthy |
| --- | --- | --- | --- |
| 0 | 0 | 131 | 270 |
| 30 | 0 | 131 | 287 |
| 120 | 0 | 217 | 336 |
| 360 | 210 | 217 | 368 |

So hourly saves lost, and so did a flat 120 windows.

**Wrong guess.** That 120 windows were safe while no series had begun, warmed up, alerted or recovered. That gives 0.17 GB a day, and was built and taken out again.
A save that is over 24 windows old looks like a long silence, after which a level that the line has had before is taken for drift.
A separate test began such faults while the collector was down, and up to a quarter read healthy for good. The lab's faults are too large to show that.

## The targets

`lab/probing cost influx --warm-up 11m --measure 5m` ran once beside 0.4.0. Other changes to feeds are included.

| | 0.4.0 | now | target | why it is missed |
| --- | --- | --- | --- | --- |
| Share of a core | 1.37% | 1.03%, and an estimated 0.06% for saves | 0.3% | Every series still takes the full test once. A real process also finds its caches cold at each write. |
| Private MiB | 38.9 | 27.3 | 14 | Series take 6, waiting samples 3, and bindings and streams 4. The target needs calm series that keep no samples. |
| GB a day | 2.26 | 0.68, from the size of a save | 0.2 | Rarer saves hide faults. |

A `demo` of a hundredth of the full size, with 21 collectors a line, took 626 MiB for its fleet at the start and 456 later. It found every clear fault, with no false alert.
That suggests 61 and 45 GiB at full size, plus about 2 for the aggregators, against a target of 64. So it may just fit.
A tenth of the size took 16.7 GiB before this work, and 12.0 before simulated collectors closed early. That second run had a load of over 300, and left most lines blind. It was not repeated.

Packing costs most where a window has few samples. `quorvet detect` on 2.1 million rows takes a fifth less CPU at ten samples a window, and a fifth more at one.
