package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/table"
)

// discoveries is how many of a list of p-values BH and BY reject.
type discoveries struct{ BH, BY int }

// discover runs the very steps that the contenders use.
func discover(p []float64, level float64) discoveries {
	var ties []fdr.Tie
	for _, score := range fromP(median)(slices.Collect(slices.Chunk(slices.Sorted(slices.Values(p)), 1))) {
		ties = append(ties, fdr.Tie{E: score, Lines: 1})
	}
	return discoveries{stepUp(len(p), level)(ties, 0), stepUp(len(p), level/harmonic(len(p)))(ties, 0)}
}

// checkPublished compares BH and BY with the counts in a folder's expected.json.
func checkPublished(dir string) error {
	text, err := os.ReadFile(filepath.Join(dir, "expected.json"))
	if err != nil {
		return err
	}
	var expected struct {
		Alpha   float64
		Vectors map[string]discoveries
	}
	if err := json.Unmarshal(text, &expected); err != nil {
		return fmt.Errorf("expected.json: %w", err)
	}
	if len(expected.Vectors) == 0 {
		return errors.New("expected.json lists no vectors")
	}
	for _, name := range slices.Sorted(maps.Keys(expected.Vectors)) {
		p, err := readPValues(filepath.Join(dir, name))
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		got, want := discover(p, expected.Alpha), expected.Vectors[name]
		if got != want {
			return fmt.Errorf("%s: got %+v, want %+v", name, got, want)
		}
		fmt.Printf("%s: of %d, BH rejects %d and BY %d, as expected\n", name, len(p), got.BH, got.BY)
	}
	return nil
}

func readPValues(path string) ([]float64, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var values []float64
	err = table.Each(file, []table.Column{{Name: "p"}}, func(rows *table.Reader, fields []string) error {
		value, err := rows.Float(fields[0])
		values = append(values, value)
		return err
	})
	return values, err
}
