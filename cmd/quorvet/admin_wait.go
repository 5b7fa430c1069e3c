package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const laterChange = "This change has taken effect. A later one is under way."

// awaitOwnChange waits for the change that was staged as an epoch, and fails if something else ended it.
func awaitOwnChange(ctx context.Context, cluster *client.Client, request client.ChangeRequest, plan client.ChangePlan) error {
	trail := changeTrail{cluster: cluster, own: plan.Epoch, cancellable: !request.Cancel && !request.Force}
	err := awaitChanges(ctx, cluster, func(p client.ChangeProgress) (bool, error) {
		done, err := trail.follow(ctx, p)
		if done = done && p.LastWindow >= trail.seen[0].LearntWindow; done && !p.Done {
			fmt.Fprintln(os.Stderr, laterChange)
		}
		return done, err
	})
	if err == nil {
		err = checkStillEnrolled(ctx, cluster, plan.Enrolled)
	}
	if err != nil || request.Lines == nil {
		return err
	}
	return checkLinesStand(ctx, cluster, request.Lines, plan)
}

// awaitChangesUnderWay waits for whatever has been asked so far.
func awaitChangesUnderWay(ctx context.Context, cluster *client.Client) error {
	var first *client.ChangeProgress
	return awaitChanges(ctx, cluster, func(p client.ChangeProgress) (bool, error) {
		first = cmp.Or(first, &p)
		done, err := cluster.Finished(ctx, *first, p)
		if done && !p.Done {
			fmt.Fprintln(os.Stderr, laterChange)
		}
		return done, err
	})
}

// checkLinesStand fails if a line that a change altered is not as its file says. Any other is a later change's affair.
func checkLinesStand(ctx context.Context, cluster *client.Client, file []byte, plan client.ChangePlan) error {
	left, err := cluster.Change(ctx, client.ChangeRequest{Lines: file, DryRun: true, ListLines: true})
	if err != nil {
		return fmt.Errorf("the change has ended, but could not be checked: %w", err)
	}
	slices.Sort(left.ChangedLines)
	for _, name := range plan.ChangedLines {
		if _, differs := slices.BinarySearch(left.ChangedLines, name); differs {
			return errors.New("a later change has taken its place: --dry-run shows what differs")
		}
	}
	return nil
}

// checkStillEnrolled fails if a later change has dropped one of a change's new collectors.
func checkStillEnrolled(ctx context.Context, cluster *client.Client, names []string) error {
	if len(names) == 0 {
		return nil
	}
	_, err := cluster.Change(ctx, client.ChangeRequest{Remove: names, DryRun: true})
	refusal, refused := errors.AsType[*client.Error](err)
	switch {
	case refused && strings.Contains(refusal.Message, "is not enrolled, or is already leaving"):
		return fmt.Errorf("a later change has taken its place: %w", err)
	case err == nil || refused && refusal.Code == http.StatusBadRequest: // The names are checked before the fleet that they would leave.
		return nil
	}
	return fmt.Errorf("the change has ended, but could not be checked: %w", err)
}

// changeTrail reads every epoch from a change's own onwards, since any number may be staged between two questions.
type changeTrail struct {
	cluster     *client.Client
	own         uint64
	cancellable bool
	// seen are the epochs that were read, from own.
	seen []client.StagedChange
}

var errChangeGone = errors.New("the change is gone, since the cluster was restored from an earlier backup")

// follow reads on, and says whether the change has taken effect. It fails if the change was dropped, and may be called again after client.ErrUnavailable.
func (t *changeTrail) follow(ctx context.Context, progress client.ChangeProgress) (done bool, _ error) {
	latest := max(progress.Epoch, progress.Staged)
	if latest < t.own {
		return false, errChangeGone
	}
	if err := t.rewind(ctx, latest); err != nil {
		return false, err
	}
	for !t.doneBy(progress.Epoch) {
		epoch := t.own
		if len(t.seen) > 0 {
			epoch = t.seen[len(t.seen)-1].Epoch + 1
		}
		if epoch > latest {
			return false, nil
		}
		change, err := t.read(ctx, epoch)
		if err != nil {
			return false, err
		} else if epoch == t.own && change.Epoch != epoch {
			return false, errChangeGone
		}
		if t.doneBy(change.After) {
			return progress.Epoch >= change.After, nil
		}
		if change.What == "cancel" && change.Move == 0 && t.cancellable {
			return false, fmt.Errorf("%s cancelled whatever had not taken effect", change.By)
		}
		t.seen = append(t.seen, change)
	}
	return true, nil
}

// doneBy reports whether the change is complete once some epoch is in effect.
func (t *changeTrail) doneBy(epoch uint64) bool {
	if len(t.seen) > 0 && t.seen[0].Move != 0 { // Every later epoch has its lines.
		return epoch >= t.own
	}
	change, known := t.find(epoch)
	if known && change.Move != 0 { // What counts is the move as it was staged. The steps that edits have added since are a later change's.
		change, known = t.find(change.Move)
	}
	return known && !change.Unfinished
}

func (t *changeTrail) find(epoch uint64) (client.StagedChange, bool) {
	at, found := slices.BinarySearchFunc(t.seen, epoch, func(c client.StagedChange, epoch uint64) int { return cmp.Compare(c.Epoch, epoch) })
	if !found {
		return client.StagedChange{}, false
	}
	return t.seen[at], true
}

// rewind forgets the epochs that a restore has undone.
func (t *changeTrail) rewind(ctx context.Context, latest uint64) error {
	for ; len(t.seen) > 0; t.seen = t.seen[:len(t.seen)-1] {
		last := t.seen[len(t.seen)-1]
		if last.Epoch > latest {
			continue
		}
		if now, err := t.read(ctx, last.Epoch); err != nil || now == last {
			return err
		}
		if last.Epoch == t.own {
			return errChangeGone
		}
	}
	return nil
}

// read returns an epoch, or the next if a restore has skipped its number.
func (t *changeTrail) read(ctx context.Context, epoch uint64) (client.StagedChange, error) {
	change, err := t.cluster.StagedChange(ctx, epoch)
	if skipped, ok := errors.AsType[*client.Error](err); ok && skipped.Next != 0 {
		change, err = t.cluster.StagedChange(ctx, uint64(skipped.Next))
	}
	if err != nil {
		err = fmt.Errorf("the change could not be checked: %w", err)
	}
	return change, err
}

// awaitChanges tells standard error whenever the progress reads differently. It ends once check fails, or says that it is done.
func awaitChanges(ctx context.Context, cluster *client.Client, check func(client.ChangeProgress) (bool, error)) error {
	for shown := ""; ; {
		began := time.Now()
		progress, err := cluster.Progress(ctx)
		pause := max(time.Second, 20*time.Since(began)) // On a large fleet an answer is costly, so ask less often.
		if err != nil && !errors.Is(err, client.ErrUnavailable) {
			return err
		}
		if err == nil && gist(progress) != shown {
			shown = gist(progress)
			fmt.Fprintln(os.Stderr)
			display.ChangeProgress(os.Stderr, progress)
		}
		if err == nil {
			if done, err := check(progress); done || err != nil && !errors.Is(err, client.ErrUnavailable) {
				return err
			}
		}
		if err := clock.Sleep(ctx, pause); err != nil {
			return errors.New("stopped waiting; the change goes on")
		}
	}
}

// gist words some progress without its epochs' numbers and the end of new lines' warm-up, which every edit can change.
func gist(p client.ChangeProgress) string {
	var text strings.Builder
	p.Epoch, p.Staged, p.FirstWindow = 0, min(p.Staged, 1), min(p.FirstWindow, 1)
	if !p.LearntAt.IsZero() {
		p.LearntAt = time.Unix(0, 0)
	}
	display.ChangeProgress(&text, p)
	return text.String()
}
