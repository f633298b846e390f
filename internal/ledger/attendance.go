package ledger

import (
	"context"
	"net/netip"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/sleep"
	"capline/internal/proto/rollcall"
)

func (n *node) newAttendance() *rollcall.Attendance {
	warn := func(err error) {
		if err != nil {
			n.log.Warn("cannot save the list of placers", "error", err)
		}
	}
	attendance := rollcall.NewAttendance(n.config.KnownPlacers(), func(placers []netip.AddrPort) { warn(n.config.RememberPlacers(placers)) })
	attendance.KeepKin(n.config.KnownKin(), func(kin map[netip.AddrPort]string) { warn(n.config.RememberKin(kin)) })
	return attendance
}

const uploadLookEvery, uploadTrialEvery = 500 * time.Millisecond, 5 * time.Second

// uploadTrial stands for a customer's upload. A placer cannot make one up, since it may delete nothing.
var uploadTrial = trial{Folder: "archives", Bytes: blob.MaxWhole}

// retryFailedUploads finds out when a store that was full takes uploads again, though no customer has tried since.
// If the ledger's own write succeeds at once, the fault may be the placer's alone, and only the next upload can tell.
func (n *node) retryFailedUploads(ctx context.Context) {
	refuses := func() bool { return n.tryStore(ctx, uploadTrial) >= probeTimeout }
	for tried := false; sleep.For(ctx, uploadLookEvery); {
		failed := n.attendance.UploadProblem() != ""
		if failed && !tried && refuses() {
			for sleep.For(ctx, uploadTrialEvery) && n.attendance.UploadProblem() != "" {
				if !refuses() {
					n.attendance.NoteStoreMended()
				}
			}
			failed = false
		}
		tried = failed
	}
}
