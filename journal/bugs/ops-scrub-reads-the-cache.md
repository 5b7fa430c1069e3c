# The daily check of the store read the cache

**Found by** the tester of the operator's tools.

**How it showed.** Bytes that were flipped in a table went unnoticed until the next restart.

**Cause.** The check used an ordinary iterator, which takes blocks from Pebble's cache.

**Fix.** It opens each table's file without that cache, has Linux drop the file's pages, and checks every block's checksum.

**Test.** `TestScrubFindsWhatTheCacheHides`. No test shows that the kernel's pages are dropped.

**Cost.** Each table leaves the page cache once a day. The pace is the same.
