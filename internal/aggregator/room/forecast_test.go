package room

import (
	"testing"
	"time"
)

const (
	gib     = 1 << 30
	reserve = gib / 2
)

// play measures a disk twice a minute, and returns when it first had each level, and how often a warning or a page began.
func play(length time.Duration, free func(age time.Duration) int64) (first map[Level]time.Duration, rises int) {
	var f Forecast
	var last Level
	first, began := map[Level]time.Duration{}, time.Now()
	for age := time.Duration(0); age < length; age += 30 * time.Second {
		level := f.Observe(began.Add(age), free(age), reserve).Level
		if _, had := first[level]; !had {
			first[level] = age
		}
		if min(level, Urgent) > last {
			rises++
		}
		last = level
	}
	return first, rises
}

func perDay(bytes int64, age time.Duration) int64 { return int64(float64(bytes) * age.Hours() / 24) }

func TestASteadyFillIsAnnouncedDaysAhead(t *testing.T) {
	first, rises := play(31*day, func(age time.Duration) int64 {
		rewriting := int64(0)
		if age%(7*time.Minute) < time.Minute {
			rewriting = gib / 10
		}
		return reserve + 60*gib - perDay(2*gib, age) - rewriting
	})
	for level, ahead := range map[Level]time.Duration{Filling: fillingWithin, Urgent: urgentWithin, Full: 0} {
		if left := 30*day - first[level]; (left - ahead).Abs() > day {
			t.Errorf("level %d came %v ahead", level, left)
		}
	}
	if rises != 2 {
		t.Errorf("the level rose %d times", rises)
	}
}

func TestAFloodPagesWithinTwoHours(t *testing.T) {
	first, _ := play(3*day, func(age time.Duration) int64 { return 50*gib - perDay(40*gib, max(0, age-2*day)) })
	if after := first[Urgent] - 2*day; after < 0 || after > 2*time.Hour {
		t.Errorf("it paged %v after the flood began", after)
	}
}

func TestADiskThatIsNotFillingIsLeftAlone(t *testing.T) {
	for name, free := range map[string]func(time.Duration) int64{
		"steady":         func(time.Duration) int64 { return 2 * gib },
		"one large file": func(age time.Duration) int64 { return 50*gib - 40*gib*min(1, int64(age/(5*time.Hour))) },
		"a slow fill":    func(age time.Duration) int64 { return 50*gib - perDay(gib/10, age) },
		"a few bytes":    func(age time.Duration) int64 { return 900*gib - int64(age/time.Minute) },
	} {
		if first, rises := play(3*day, free); rises > 0 {
			t.Errorf("%s: %v", name, first)
		}
	}
}

func TestADiskOfUnknownSizeIsNeverFull(t *testing.T) {
	if outlook := new(Forecast).Observe(time.Now(), 0, 0); outlook.Level != Ample {
		t.Error(outlook)
	}
}
