package detect

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
)

// fill sets a share of a value's numbers and flags at random, and returns the names of its other fields.
func fill(v reflect.Value, name string, random *rand.Rand, share float64) (others []string) {
	v = reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem() // It may be unexported.
	switch {
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			others = append(others, fill(v.Field(i), v.Type().Field(i).Name, random, share)...)
		}
	case v.Kind() == reflect.Array:
		for i := range v.Len() {
			others = append(others, fill(v.Index(i), name, random, share)...)
		}
	case !v.CanInt() && !v.CanUint() && !v.CanFloat() && v.Kind() != reflect.Bool:
		return []string{name}
	case random.Float64() >= share:
	case v.CanInt():
		v.SetInt(int64(random.Uint64()))
	case v.CanUint():
		v.SetUint(random.Uint64())
	case v.CanFloat():
		v.SetFloat(random.NormFloat64())
	default:
		v.SetBool(true)
	}
	return others
}

func TestPackingLosesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table table
	want := make([]series, 200)
	for range want {
		table.add(series{})
	}
	for round := range 4 {
		for slot := range want {
			s := series{Selector: "{ifName=dsl0}"}
			if others := fill(reflect.ValueOf(&s).Elem(), "", random, float64(random.IntN(11))/10); !slices.Equal(others, []string{"Selector", "Troubled"}) {
				t.Fatalf("a series has pointers in %v, and packing would hide the new ones from the garbage collector", others)
			}
			for range []int{0, 0, 3, mostTroubled}[random.IntN(4)] {
				s.Reader.Troubled = append(s.Reader.Troubled, random.Int64())
			}
			if round%2 == 0 {
				want[slot] = s
				table.write(slot, &s)
			} else if slot%3 != 0 {
				want[slot] = s
				table.leave(slot, &s, false, nil, nil, round == 3)
			}
		}
		table.commit()
		for slot, got := range table.all {
			if !reflect.DeepEqual(*got, want[slot]) {
				t.Fatalf("round %d: got %+v, want %+v", round, *got, want[slot])
			}
			if p := table.packed(slot); peek(p, &layout.Until) != got.Until || peek(p, &layout.Baseline.Age) != got.Baseline.Age || peek(p, &layout.Reader.Spacing) != got.Reader.Spacing {
				t.Fatalf("round %d: peek gives other fields than %+v", round, *got)
			}
		}
	}
}

// A simulated committee clones one detector, so under the race detector this shows that Clone writes nothing.
func TestClonesAreMadeAtOnceAndShareNoSeries(t *testing.T) {
	b := newBench(t, 50, Config{})
	b.quiet(30, b.noisy)
	want := saved(t, b.Detector)
	var clones sync.WaitGroup
	for range 4 {
		clones.Go(func() {
			twin := &bench{Detector: b.Clone(), window: b.window}
			twin.next(constant(500))
		})
	}
	if clones.Wait(); !slices.Equal(saved(t, b.Detector), want) {
		t.Error("a clone's fault changed the original")
	}
}
