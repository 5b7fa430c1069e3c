//go:build !lengthy && !integration

package lengthy

const wanted = false
