package aggregator

func (s *Server) wireAdmin() {}
