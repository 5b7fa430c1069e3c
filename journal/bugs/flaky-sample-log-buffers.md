# A test of reused buffers failed by chance under the race detector

**Found by** a full run of CI.

**How it showed.** `TestTheSampleLogReusesItsBuffers` said that a write leaves 1,392 bytes of garbage, where it allows 1,000.

**Cause.** The test was wrong. The race detector has pools drop a quarter of what is put back, at random. Only 279 of 1,000 writes escaped that, and the test needed a quarter of 200 to. By count, that fails 9% to 20% of runs. The code that it tests is unchanged since 0.7.0.

**Fix.** A plain build now needs half of the writes to be clean, and one with the race detector a twentieth. Somebody who did not write that checked it first. With either pool taken out, both builds fail.

**Cost.** None.
