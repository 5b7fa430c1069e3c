package fdr

import (
	"math"
	"slices"
)

// This file has what a committee's members can be trusted for beyond their p-values.
// Any majority holds an honest member, so what a majority say, or lie close to, an honest one does.

// ByName groups what the members said by its name. A member has one say in each: its first.
func ByName[T any](members [][]T, name func(T) string) map[string][]T {
	groups := map[string][]T{}
	for _, said := range members {
		named := map[string]bool{}
		for _, item := range said {
			if n := name(item); !named[n] {
				named[n], groups[n] = true, append(groups[n], item)
			}
		}
	}
	return groups
}

// Ascending returns a number of each item, in order.
func Ascending[T any](items []T, number func(T) float64) []float64 {
	numbers := make([]float64, len(items))
	for i, item := range items {
		numbers[i] = number(item)
	}
	slices.Sort(numbers)
	return numbers
}

// Median returns the median of a number that at least a majority gave, and the distance from it within which a majority lie.
func Median[T any](items []T, majority int, number func(T) float64) (median, spread float64) {
	median = Ascending(items, number)[len(items)/2]
	return median, Ascending(items, func(item T) float64 { return math.Abs(number(item) - median) })[majority-1]
}
