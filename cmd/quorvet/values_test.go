package main

import "testing"

func TestAnEmptyFlagDoesNotWidenAChange(t *testing.T) {
	c := newTerminal(t)
	for command, flag := range map[string]string{
		"silence --for 1h --reason a --node node-0": "--region",
		"silence --for 1h --reason b --node node-0": "--port",
		"silence --for 1h --reason c --node node-0": "--line",
		"silence --for 1h --reason d --port port-0": "--node",
		"admin renew --finish":                      "--collector",
		"admin renew --finish --valid-for 9d":       "--aggregator",
	} {
		c.expect(command+" "+flag+"=", "", "error: "+flag+" is empty")
	}
	c.expect("silences", "", "No silences.")
}
