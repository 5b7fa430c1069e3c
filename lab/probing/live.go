package main

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/audit/probing/committee"
	"github.com/quorvet/quorvet/internal/model/wire"
)

type live struct {
	story
	Method string `default:"icmp" enum:"icmp,tcp"`
}

func (l *live) Run(r *rig) error {
	lines := l.network(access.Usual)
	network := openTunnel(r, lines)
	inventory := strings.Builder{}
	inventory.WriteString("line,address" + map[bool]string{true: ",ping_limit"}[l.Stated] + "\n")
	for i := range lines {
		fmt.Fprintf(&inventory, "L%d,%s:80", i, address(i))
		if l.Stated {
			fmt.Fprintf(&inventory, ",%g", lines[i].StatedLimit())
		}
		inventory.WriteString("\n")
	}
	r.found(inventory.String(), l.Seats, 3, 0)
	flags := []string{"--probe", l.Method}
	if l.Every > 0 {
		flags = append(flags, "--probe-every", l.Every.String())
	}
	for i := range l.Seats {
		r.collector(i, flags...)
	}

	schedule, operator, score := wire.Schedule{Window: window}, r.operator(), committee.Score{Lines: lines, From: l.Warm}
	// The cluster may have yet to reach its first window.
	for number := schedule.At(time.Now().Add(2 * window)); time.Since(network.began) < l.Warm+l.Length; number++ {
		verdicts, closed := readWindow(operator, number, len(lines)), schedule.Close(number)
		network.Lock()
		score.Add(closed.Sub(network.began), time.Since(closed), verdicts)
		network.Unlock()
	}
	network.Lock()
	defer network.Unlock()
	score.Print(os.Stdout)
	return nil
}
