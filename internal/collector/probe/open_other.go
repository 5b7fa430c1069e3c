//go:build !linux

package probe

import "errors"

func open(Method) (transport, error) { return nil, errors.New("a collector can probe only on Linux") }
