package record

import (
	"errors"
	"io"
	"strings"
)

// OutagesFile lists the outages of the lines. A record that has one is of real collectors, which probe those lines.
const OutagesFile = "outages.txt"

// Outage is one row of that list:
//
//	START END LINE[,LINE...]
//
// Times are as for a Fault. A START of "always", for lines that have never answered, is kept as 0.
type Outage struct {
	Start, End Time
	Lines      []string
}

func (r *Record) readOutages(file io.Reader) error {
	return eachRow(file, func(row string) (err error) {
		words := strings.Fields(row)
		if len(words) != 3 {
			return errors.New("an outage is START END LINE[,LINE...]")
		}
		o := Outage{Lines: strings.Split(words[2], ",")}
		if words[0] != "always" {
			if o.Start, err = parseTime(words[0]); err != nil {
				return err
			}
		}
		if o.End, err = parseTime(words[1]); err == nil && o.End < o.Start {
			return errors.New("the outage ends before it starts")
		}
		r.Outages = append(r.Outages, o)
		return err
	})
}
