package control

import (
	"context"
	"time"

	"capline/internal/base/erase"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
)

// A cost is how long a call may take, and whether its reply may be megabytes.
type cost struct {
	within time.Duration
	bulky  bool
}

var (
	quick     = cost{within: rpc.AnswerWithin}
	paged     = cost{within: rpc.AnswerWithin, bulky: true}
	slow      = cost{within: rpc.SlowAnswerWithin}
	slowPaged = cost{within: rpc.SlowAnswerWithin, bulky: true}
)

type handler struct {
	roles []api.Role
	dated bool
	cost
	serve func(*caller, context.Context, api.Call) (any, error)
}

func handle[Q, R any](handlers map[string]handler, m api.Method[Q, R], cost cost, serve func(*caller, context.Context, Q) (R, error)) {
	answer := func(c *caller, ctx context.Context, call api.Call) (any, error) {
		var request Q
		if err := call.Decode(&request); err != nil {
			return nil, err
		}
		return serve(c, ctx, request)
	}
	handlers[m.Name] = handler{m.Roles, m.Dated, cost, func(c *caller, ctx context.Context, call api.Call) (reply any, err error) {
		switch {
		case !m.Confidential():
			return answer(c, ctx, call)
		case call.Inner == nil:
			return nil, api.Errorf(api.Invalid, "this program sends a job's secret in a way that a recording could reveal: upgrade it")
		}
		erase.After(func() { reply, err = answer(c, ctx, call) })
		return reply, err
	}}
}

func routes() map[string]handler {
	h := map[string]handler{}
	handle(h, api.WhoAmI, quick, (*caller).whoAmI)
	handle(h, api.InnerKey, quick, (*caller).innerKey)
	handle(h, api.ReplyPages, paged, (*caller).replyPage)
	handle(h, api.Enroll, quick, (*caller).enroll)
	handle(h, api.Leave, quick, (*caller).leave)

	handle(h, api.Plan, quick, (*caller).plan)
	handle(h, api.PlanRerun, slowPaged, (*caller).planRerun)
	handle(h, api.Cut, quick, (*caller).cut)
	handle(h, api.NameReaders, quick, (*caller).nameReaders)
	handle(h, api.ListTags, paged, (*caller).listTags)
	handle(h, api.Prepare, quick, (*caller).prepare)
	handle(h, api.HasRoom, slow, (*caller).hasRoom)
	handle(h, api.Heed, quick, (*caller).heed)
	handle(h, api.ReadPack, slowPaged, (*caller).readPack)
	handle(h, api.Submit, slow, (*caller).submit)
	handle(h, api.Store, quick, (*caller).store)
	handle(h, api.Jobs, slowPaged, (*caller).jobs)
	handle(h, api.Status, quick, (*caller).status)
	handle(h, api.Exposures, paged, (*caller).exposures)
	handle(h, api.GivenTo, slowPaged, (*caller).given)
	handle(h, api.Results, paged, (*caller).results)
	handle(h, api.Settled, paged, (*caller).settled)
	handle(h, api.CloseInstalment, quick, (*caller).closeInstalment)
	handle(h, api.Segments, paged, (*caller).segments)
	handle(h, api.Cancel, quick, (*caller).cancel)
	handle(h, api.Resume, quick, (*caller).resume)
	handle(h, api.Delete, slow, (*caller).delete)
	handle(h, api.DeleteRuns, slow, (*caller).deleteRuns)
	handle(h, api.GetPass, quick, (*caller).sealPass)
	handle(h, api.Transcript, slowPaged, (*caller).transcript)
	handle(h, api.Records, paged, (*caller).records)
	handle(h, api.Lists, slowPaged, (*caller).lists)
	handle(h, api.SetListKey, quick, (*caller).setListKey)
	handle(h, api.PutList, slow, (*caller).putList)
	handle(h, api.GetList, slowPaged, (*caller).getList)
	handle(h, api.PutSupplement, slow, (*caller).putSupplement)
	handle(h, api.GetSupplement, slowPaged, (*caller).getSupplement)
	handle(h, api.Release, quick, (*caller).release)
	handle(h, api.Unread, quick, (*caller).unread)
	handle(h, api.NoteKeptNothing, quick, (*caller).noteKeptNothing)
	handle(h, api.GetDepositKey, quick, (*caller).depositKey)
	handle(h, api.SetDepositKey, slow, (*caller).setDepositKey)
	handle(h, api.GetDeposit, slow, (*caller).deposit)
	handle(h, api.WrapDeposit, slow, (*caller).wrapDeposit)
	handle(h, api.PutDepositPiece, slow, (*caller).putDepositPiece)
	handle(h, api.GetDepositPiece, slowPaged, (*caller).getDepositPiece)
	handle(h, api.ReadFunction, slowPaged, (*caller).readFunction)

	handle(h, api.Invite, quick, (*caller).invite)
	handle(h, api.CheckInvite, paged, (*caller).checkInvite)
	handle(h, api.NumberAccounts, paged, (*caller).numberAccounts)
	handle(h, api.KnowTags, quick, (*caller).knowTags)
	handle(h, api.Accounts, paged, (*caller).accounts)
	handle(h, api.Machines, paged, (*caller).machines)
	handle(h, api.SetStanding, quick, (*caller).setStanding)
	handle(h, api.SetTags, quick, (*caller).setTags)
	handle(h, api.SetQuota, quick, (*caller).setQuota)
	handle(h, api.SetSlicing, quick, (*caller).setSlicing)
	handle(h, api.Vouch, quick, (*caller).vouch)
	handle(h, api.NumberOwner, quick, (*caller).numberOwner)
	handle(h, api.Reissue, quick, (*caller).reissue)
	handle(h, api.Merge, slow, (*caller).merge)
	handle(h, api.PreviewMerge, slowPaged, (*caller).previewMerge)
	handle(h, api.Merges, paged, (*caller).merges)
	handle(h, api.Hints, paged, (*caller).hints)
	handle(h, api.Fleet, quick, (*caller).fleet)
	handle(h, api.ClusterStatus, quick, (*caller).clusterStatus)
	return h
}
