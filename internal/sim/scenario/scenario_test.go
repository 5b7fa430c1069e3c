package scenario

import (
	"reflect"
	"testing"

	"github.com/alecthomas/kong"
)

func TestFlagsCarryEveryField(t *testing.T) {
	want := Scenario{
		Seed: 9, Source: PValues, Liars: 0.2, Attack: "late", Takeover: "hosts", Noise: "port", Rho: 0.25,
		Faults: 7, Off: 0.02, Households: 0.07, PowerCuts: 0.01, Degraded: 0.02, StormEvery: 3, StormShare: 1, Stragglers: 1e-7, StormVaried: true, StormScattered: true,
		Vantage: 0.5, Sensitivity: 0.1, Lagging: 0.1, LateCommittees: 0.1, Hung: 0.2, BadUplinks: 0.3, Lose: 0.3, LoseSite: 4, Regions: 4, LoseRegion: true, LoseEvery: 9, LoseFor: 2, LoseSilently: true,
	}
	for field, value := range reflect.ValueOf(want).Fields() {
		if value.Equal(reflect.ValueOf(Default()).FieldByIndex(field.Index)) {
			t.Errorf("this test leaves %s at its default", field.Name)
		}
	}
	var got Scenario
	if _, err := kong.Must(&got).Parse(want.Flags()); err != nil || got != want {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestNonsenseIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Scenario){
		"attack": func(s *Scenario) { s.Attack = "bribe" },
		"liars":  func(s *Scenario) { s.Liars = 10 },
		"noise":  func(s *Scenario) { s.Noise = "pink" },
		"hung":   func(s *Scenario) { s.Hung = 2 },
		"loss":   func(s *Scenario) { s.LoseFor = s.LoseEvery },
		"rho":    func(s *Scenario) { s.Rho = -1 },
		"faults": func(s *Scenario) { s.Faults = 101 },
	} {
		s := Default()
		spoil(&s)
		if _, err := s.World(100); err == nil {
			t.Errorf("a bad %s was taken", name)
		}
	}
}
