package audit_test

import (
	"context"
	"sync/atomic"
	"testing"

	"capline/client"
	"capline/internal/customer/audit"
	"capline/internal/kernel"
	"capline/internal/lab/hostile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A straddled cluster gives one transcript from before a restore, and says that it has been restored unless it is hiding that.
type straddled struct {
	*cluster
	before   *cluster
	hiding   bool
	restored atomic.Bool
}

func (s *straddled) Transcript(ctx context.Context, id ident.Job) (client.Transcript, error) {
	if s.restored.Swap(true) {
		return s.cluster.Transcript(ctx, id)
	}
	return s.before.Transcript(ctx, id)
}

func (s *straddled) WhoAmI(context.Context) (who client.Who, _ error) {
	if s.restored.Load() && !s.hiding {
		who.Now = api.Moment{Incarnation: ident.Hash{2}}
	}
	return who, nil
}

func TestAnAuditThatARestoreInterruptsJudgesOneHistory(t *testing.T) {
	terms := hostile.Terms(200, 20)
	after := &cluster{Rig: hostile.New(1)}
	run := after.Open(terms)
	after.Apply(kernel.Entry(nil).CancelAll("restored"))
	for _, hiding := range []bool{false, true} {
		report, _, err := audit.Job(t.Context(), &straddled{cluster: after, before: finished(terms, 1), hiding: hiding}, audit.Known{Job: run.ID})
		if err != nil || (report.Verdict == audit.Failed) != hiding {
			t.Errorf("where hiding is %t, the audit gives %+v, %v", hiding, report, err)
		}
	}
}
