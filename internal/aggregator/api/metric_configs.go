package api

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func (s *server) metricConfigs(*call) (any, error) {
	configs := s.Store.Head().MetricConfigs
	return client.Page[client.MetricConfig]{Items: convert(slices.Sorted(maps.Keys(configs)), func(region string) client.MetricConfig {
		return publicConfig(region, configs[region].Text, configs[region].Mark)
	})}, nil
}

func publicConfig(region, text string, mark state.Mark) client.MetricConfig {
	return client.MetricConfig{Region: region, ID: wire.ConfigID(text), Text: text, Stamp: client.Stamp{By: mark.By, At: time.UnixMilli(mark.AtMS).UTC()}}
}

func (s *server) setMetricConfig(c *call) (any, error) {
	var request struct {
		Region string `json:"region"`
		Text   string `json:"text"`
	}
	if c.decode(&request, "text"); c.invalid != nil {
		return nil, c.invalid
	}
	if len(request.Text) > wire.MaxConfigSize {
		return nil, refuse(http.StatusRequestEntityTooLarge, "a metric config must fit in %d bytes", wire.MaxConfigSize)
	}
	if err := s.CheckMetricConfig([]byte(request.Text)); err != nil {
		return nil, refuse(http.StatusBadRequest, "%.2000s", err.Error())
	}
	whose := "the fleet"
	if request.Region != "" {
		if whose = "region " + request.Region; !mayConfigure(s.Store.Head(), request.Region) {
			return nil, refuse(http.StatusNotFound, "no committee serves a region %.200q: committees have their lines' regions only once collectors have regions", request.Region)
		}
	}
	if c.describe(fmt.Sprintf("set the metric config of %s to %s", whose, wire.ConfigID(request.Text)), nil, ""); request.Text == "" {
		c.describe("removed the metric config of "+whose, nil, "")
	}
	mark := s.mark(c, "")
	_, err := s.submit(c, &state.SetMetricConfig{Region: request.Region, Text: request.Text, Mark: mark})
	return publicConfig(request.Region, request.Text, mark), err
}

// mayConfigure refuses a region whose config would reach nobody. One that is gone can still have its config removed.
func mayConfigure(head *state.Head, region string) bool {
	_, set := head.MetricConfigs[region]
	serves := func(c placement.Committee) bool { return c.Region == region }
	return set || slices.ContainsFunc(head.Current.Committees, serves) || head.Next != nil && slices.ContainsFunc(head.Next.Committees, serves)
}
