package policy

// supply is what a job's placers have said of the blob store.
type supply struct {
	// refusedUntil is set whenever a placer says that it cannot read the job, and flowingUntil whenever a result shows that one can.
	refusedUntil, flowingUntil Moment
}

// noteRefusal outlasts the gap between the requests of a machine that holds work.
func (s *supply) noteRefusal(now Moment) { s.refusedUntil = now + silentAfter }

func (s *supply) noteResult(now Moment) { s.flowingUntil = now + slack }

func (s *supply) isFlowing(now Moment) bool { return now < s.flowingUntil }

func (s *supply) isCutOff(now Moment) bool { return now < s.refusedUntil && !s.isFlowing(now) }
