package raftlog

// The machine's keys can take gigabytes, which no batch should hold. So they have two spaces, and
// keySpaceKey names the one in use. A fetch fills the other, and its install changes the name.
var keySpaceKey = []byte{spaceMeta, 'k'}

// keySpace returns the space in use. If that cannot be read, the view has failed.
func (v *view) keySpace() byte {
	if space := v.keys.Load(); space != 0 {
		return byte(space)
	}
	space := byte(spaceKeys)
	if name, _ := v.get(keySpaceKey); len(name) == 1 {
		space = name[0]
	}
	v.keys.Store(uint32(space))
	return space
}

func otherKeySpace(space byte) byte {
	if space == spaceKeys {
		return spaceOtherKeys
	}
	return spaceKeys
}

func (v *view) machineKey(key []byte) []byte { return keyIn(v.keySpace(), key) }

func keyIn(space byte, key []byte) []byte { return append([]byte{space}, key...) }
