package sim

import (
	"bytes"
	"crypto/sha256"
	"net/http"
	"slices"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
)

func (w *world) unseatDirectory() {
	w.cutFromLedgers(w.ledgers[w.health().Leader(layout.Directory)-1])
	time.Sleep(8 * time.Second)
}

func TestMachinesStayOnlineAcrossAnElection(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(12)
		online := func() int {
			return len(slices.DeleteFunc(must.Get(w.operator.Machines(w.ctx, "")), func(m client.Machine) bool { return !m.Online }))
		}
		time.Sleep(2 * time.Minute)
		before := online()
		w.unseatDirectory()
		if after := online(); after < before || before == 0 {
			w.failf("only %d of %d are shown as online", after, before)
		}
	})
}

func TestMachinesStayOnlineWhenTheSameLeaderIsElectedAgain(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(12)
		time.Sleep(3 * time.Minute)
		first, before := w.health().Leader(layout.Directory), w.countMachines(func(m client.Machine) bool { return m.Online })
		heal := w.cutFromLedgers(w.ledgers[first-1])
		time.Sleep(8 * time.Second)
		if w.health().Leader(layout.Directory) == first {
			w.failf("ledger %d still leads", first)
		}
		heal()
		for range 60 {
			if time.Sleep(time.Second); w.countMachines(func(m client.Machine) bool { return m.Online }) < before {
				w.failf("live machines are not shown as online")
			}
		}
		if before == 0 || w.health().Leader(layout.Directory) != first {
			w.failf("of %d machines, ledger %d is not the leader again", before, first)
		}
	})
}

func (w *world) countMachines(such func(client.Machine) bool) int {
	return len(slices.DeleteFunc(must.Get(w.operator.Machines(w.ctx, "")), func(m client.Machine) bool { return !such(m) }))
}

func TestNoLiveMachineIsShownOfflineAfterAColdStart(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(12)
		offline := func(m client.Machine) bool { return !m.Online && !m.Unheard }
		time.Sleep(2 * time.Minute)
		before := w.countMachines(offline)
		var revivals []func()
		for _, p := range w.ledgers {
			revivals = append(revivals, kill(p))
		}
		for _, revive := range revivals {
			revive()
		}
		for range 30 {
			if time.Sleep(time.Second); w.countMachines(offline) > before {
				w.failf("live machines are shown as offline")
			}
		}
	})
}

func TestTheBoundOnUnsubmittedDataOutlastsAnElection(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		takesLargest := func(file byte) bool {
			prepared := must.Get(api.Prepare.Call(w.ctx, w.customer.Caller(), api.PrepareRequest{Secret: api.NewSecret()}))
			index := bytes.Repeat([]byte{file}, spec.MaxDataBytes/spec.DataPartBytes*sha256.Size)
			url := "https://" + w.placers[0].addr.String() + pack.UploadRoot + pack.DataIndexes.Key(prepared.Job, sha256.Sum256(index))
			request := must.Get(http.NewRequest(http.MethodPut, url, bytes.NewReader(index)))
			request.Header.Set("Authorization", "Bearer "+prepared.Ticket)
			reply := must.Get(w.operator.Caller().HTTP().Do(request))
			_ = reply.Body.Close()
			return reply.StatusCode == http.StatusOK
		}
		for file := range byte(30) {
			if !takesLargest(file) {
				w.failf("file %d is refused", file)
			}
		}
		w.unseatDirectory()
		if got := []bool{takesLargest(30), takesLargest(31), takesLargest(3)}; !slices.Equal(got, []bool{true, false, true}) {
			w.failf("of the last file that fits, one too many, and one that it has, the next leader takes %v", got)
		}
	})
}
