//go:build !linux

package probe

import "errors"

func open(Method) (Transport, error) { return nil, errors.New("a collector can probe only on Linux") }
