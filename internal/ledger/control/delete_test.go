package control_test

import (
	"context"
	"errors"
	"slices"
	"sync"

	"capline/client"
	"capline/internal/proto/api"
)

func aJobDeletedDuringItsUploadLeavesNoPack(s *site) {
	gate := &gatedInput{open: make(chan struct{})}
	input := gate.input()
	gate.job = must(client.NewJob(s.t.TempDir(), input, client.JobOptions{Cap: client.Percent(50), NoCombine: true}))
	stalled, submitted := make(chan struct{}), make(chan error)
	stall := sync.OnceFunc(func() { close(stalled) })
	go func() {
		submitted <- errOf(s.customer.Submit(s.ctx, gate.job, input, func(p client.Progress) {
			if p.Groups == gatedGroups-10 {
				stall()
			}
		}))
	}()
	select {
	case <-stalled:
	case err := <-submitted:
		s.t.Fatalf("the submit ended before its last pack, with %v", err)
	}
	deletion := must(api.Delete.Call(s.ctx, s.customer.Caller(), api.JobRef{Job: gate.job.ID()}))
	if !slices.Contains(deletion.Pending, api.Documents) {
		s.t.Errorf("while a pack may be on its way, the deletion is %+v", deletion)
	}
	close(gate.open)
	if err := <-submitted; err == nil || errors.Is(err, context.Canceled) {
		s.t.Errorf("the submit gave %v", err)
	}
	if uploads, _ := s.blobsOf(gate.job); len(uploads) > 0 {
		s.t.Errorf("a placer stored %q after the deletion", uploads)
	}
}
