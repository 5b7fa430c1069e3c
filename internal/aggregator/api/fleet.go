package api

import (
	"io"
	"net/http"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/census"
	"github.com/quorvet/quorvet/internal/support/table"
)

func (s *server) collectors(c *call) (any, error) {
	q := client.FleetQuery{
		State:  choice(c, "state", c.query.Get("state"), client.CollectorStates...),
		Region: c.query.Get("region"), Version: c.query.Get("version"), Config: c.query.Get("config"), Search: c.query.Get("search"),
	}
	asFile, all := c.wantsCSV(), c.flag("all")
	if c.invalid != nil {
		return nil, c.invalid
	}
	list, err := s.Cluster.Census(c.Context())
	if err != nil {
		return nil, err
	}
	rows := list.Select(q)
	if asFile {
		return fleetFile{list, rows}, nil
	}
	fleet := list.Summary(rows)
	if all {
		fleet.Items = convert(rows, list.Public)
		return fleet, nil
	}
	page, err := pageRanked(c, rows, func(r *census.Row) uint64 { return uint64(r.Collector) }, list.Public)
	fleet.Page, _ = page.(client.Page[client.Collector])
	return fleet, err
}

type fleetFile struct {
	list *census.List
	rows []*census.Row
}

func (f fleetFile) send(w http.ResponseWriter) {
	for _, a := range f.list.Summary(nil).Unasked {
		w.Header().Add("Quorvet-Unasked", a.Address)
	}
	sendCSV(w, func(out io.Writer) error {
		file := table.NewWriter(out)
		err := file.Write(client.CollectorColumns...)
		for i := 0; i < len(f.rows) && err == nil; i++ {
			err = file.Write(f.list.Public(f.rows[i]).Cells()...)
		}
		return file.Flush()
	})
}
