package record

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// RetiredFile lists the lines that were retired by applying a whole inventory, which no recorder sees.
const RetiredFile = "retired.txt"

// Retirement is one row of that list: the epoch that apply named, and the lines that its file left out.
//
//	EPOCH LINE[,LINE...]
type Retirement struct {
	Epoch uint64
	Lines []string
}

// Retirements is the whole list.
type Retirements []Retirement

// Save writes the list into a record's folder.
func (all Retirements) Save(dir string) error {
	var text []byte
	for _, r := range all {
		text = fmt.Appendln(text, r.Epoch, strings.Join(r.Lines, ","))
	}
	return os.WriteFile(filepath.Join(dir, RetiredFile), text, 0o644)
}

func (r *Record) readRetired(file io.Reader) error {
	return eachRow(file, func(row string) error {
		if words := strings.Fields(row); len(words) == 2 {
			if epoch, err := strconv.ParseUint(words[0], 10, 64); err == nil {
				r.Retired = append(r.Retired, Retirement{epoch, strings.Split(words[1], ",")})
				return nil
			}
		}
		return errors.New("a retirement is EPOCH LINE[,LINE...]")
	})
}
