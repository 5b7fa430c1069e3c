package listener

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestAJobThatBlocksHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runs, release := make([]int, pollBatch), make(chan struct{})
		defer close(release)
		var jobs []func()
		for i := range runs {
			jobs = append(jobs, func() {
				if runs[i]++; i%3 != 2 {
					<-release
				}
			})
		}
		runBatch(jobs)
		if synctest.Wait(); slices.Min(runs) != 1 || slices.Max(runs) != 1 {
			t.Errorf("the jobs ran %v times", runs)
		}
	})
}
