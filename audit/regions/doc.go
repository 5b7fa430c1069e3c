// Package regions has no code of its own. Its integration test runs real collectors in
// network namespaces, each with routes only to the regions that it reaches.
package regions
