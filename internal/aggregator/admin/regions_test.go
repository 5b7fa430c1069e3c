//go:build integration

package admin_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestARunningClusterIsGivenRegionsAndLosesNoFault(t *testing.T) {
	d := newDrill(t, 288, 20, 5)
	write := func(text string) string {
		path := filepath.Join(t.TempDir(), "list.csv")
		must.Do(os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	lines, plain, regional := "line,region,node,port\n", "collector\n", "collector,region,reaches\n"
	for id := range 288 {
		lines += fmt.Sprintf("line-%d,r%d,n%d,p%d\n", id, id/72, id/24, id/8)
	}
	for id := range 20 {
		plain += fmt.Sprintf("collector-%d\n", id)
		regional += fmt.Sprintf("collector-%d,r%d,r%d;r%d\n", id, id%4, (id+1)%4, (id+3)%4)
	}
	var faulty []string
	for id := range 8 {
		faulty = append(faulty, fmt.Sprint("line-", 36*id+id))
	}
	since := d.collapse(faulty...)
	d.refused(`region "region-0" needs 5`, "apply", "--collectors", write(regional))
	d.run("apply", "--lines", write(lines), "--collectors", write(regional), "--accept-risks")
	d.settle()
	d.pass(50)
	d.sound(since, faulty...)
	d.collapse("line-100")

	for _, committee := range d.committees() {
		seats := map[string]int{}
		for _, member := range committee.Members {
			seats[member.Region]++
		}
		opposite := fmt.Sprint("r", (committee.Region[1]-'0'+2)%4)
		if committee.Lines != 72 || len(seats) != 3 || seats[opposite] > 0 {
			t.Errorf("%d lines of %s have the seats %v", committee.Lines, committee.Region, seats)
		}
	}
	d.refused("it takes away the regions of 20 collectors", "apply", "--collectors", write(plain))
	d.run("admin", "replace", "collector-0", "heir")
	d.collect("heir")
	d.settle()
	for _, committee := range d.committees() {
		for _, member := range committee.Members {
			if member.Name == "heir" && member.Region != "r0" {
				t.Errorf("the successor is %+v", member)
			}
		}
	}
	d.sound(since, faulty...)
	d.run("verify")
}
