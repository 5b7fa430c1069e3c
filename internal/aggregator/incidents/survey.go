package incidents

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// surveyors is how many lines are asked about at once.
const surveyors = 32

// answered is a survey, with the reasons of its lines.
type answered struct {
	incident.Survey
	reasons map[uint32][]wire.Reason
}

// startSurvey asks collectors why the lines of pages are down, unless the last answers are still awaited. No window waits for it.
func (p *pass) startSurvey(ctx context.Context) {
	behind := p.tracker.Last() < p.Store.Head().Latest
	if p.Reasons == nil || p.survey != nil || behind {
		return
	}
	a := answered{p.tracker.Survey(), map[uint32][]wire.Reason{}}
	if len(a.Lines) == 0 {
		return
	}
	done := make(chan answered, 1)
	p.survey = done
	p.fetches.Go(func() {
		var mu sync.Mutex
		var asking errgroup.Group
		asking.SetLimit(surveyors)
		for line := range a.Lines.All() {
			asking.Go(func() error {
				reasons := p.Reasons(ctx, a.Window, line)
				mu.Lock()
				defer mu.Unlock()
				a.reasons[line] = reasons
				return nil
			})
		}
		_ = asking.Wait() // A line that got no answer has no reasons.
		done <- a
	})
}

// finishSurvey gives the Tracker the answers, if they have come.
func (p *pass) finishSurvey() {
	select {
	case a := <-p.survey:
		p.tracker.Surveyed(a.Survey, a.reasons)
		p.survey = nil
	default:
	}
}
