package api

// adminRoutes are the operations that change the fleet, the inventory and the membership.
func (s *server) adminRoutes() []route { return nil }
