// Package pages judges the real tracker's pages against the manual, on random stories. All of it is in tests: see README.md.
package pages
