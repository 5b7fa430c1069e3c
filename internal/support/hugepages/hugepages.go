// Package hugepages has the kernel map a process's busy memory in pages of 2 MiB.
//
// An aggregator visits each link a few times in a window, and nothing of it is in the processor's caches by then. With small
// pages, each miss also walks the page tables, twice over in a virtual machine. Many systems give huge pages only to
// programs that ask, and Go does not ask. To ask ahead would make a whole huge page resident for one small one that is used.
// So only the stretches that are resident already are gathered, which takes no more memory.
package hugepages
