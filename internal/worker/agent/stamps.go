package agent

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// saveStampsEvery spares the volunteer's disk. Any stamp from after the moment to which a cluster went back proves that it did,
// so a crash costs only the proof of so short a loss.
const saveStampsEvery = time.Second

// Stamps has each shard's latest word on the machine's numbers, by which the machine can prove that the cluster was rolled back.
type Stamps map[ident.Shard]exchange.Stamp

// EarlierStamps are an incarnation's that a restore has ended. A rollback to before that restore would bring it back.
type EarlierStamps struct {
	Incarnation ident.Hash `json:"incarnation"`
	Stamps      Stamps     `json:"stamps"`
}

// earlierKept bounds the incarnations whose stamps a machine keeps.
const earlierKept = 4

// A stampBook is the stamps as they are now. Those in the Identity are a copy for saving, which is never changed in place.
type stampBook struct {
	latest          Stamps
	unsaved, saving bool
}

// changeIncarnation follows a new enrollment. Unless the machine has that incarnation's own stamps it goes on showing
// those that it has, since it is for the shards to say whether they still count.
func (b *stampBook) changeIncarnation(from ident.Hash, to *Identity) {
	if to.Incarnation != from {
		earlier := append(slices.Clone(to.EarlierStamps), EarlierStamps{from, maps.Clone(b.latest)})
		if i := slices.IndexFunc(earlier, func(e EarlierStamps) bool { return e.Incarnation == to.Incarnation }); i >= 0 {
			maps.Copy(b.latest, earlier[i].Stamps)
			earlier = slices.Delete(earlier, i, i+1)
		}
		to.EarlierStamps = earlier[max(0, len(earlier)-earlierKept):]
	}
	to.Stamps = maps.Clone(b.latest)
}

// stampFor returns what the machine shows a shard. An incarnation that has ended can be serving only after a rollback.
func (a *Agent) stampFor(shard ident.Shard) exchange.Stamp {
	if proof, ended := a.identity.Ends[a.identity.Incarnation]; ended {
		return exchange.EndStamp(proof)
	}
	return a.stamps.latest[shard]
}

// keepStamp takes a reply's stamp if it is higher. It gives one up for a lower only if the shard has judged it, as the stamp
// of the letter that the reply closes. The shard would have stopped if that had proved anything, so it was another incarnation's.
func (a *Agent) keepStamp(l *lane, reply *exchange.Reply, closes bool) {
	a.keepWatermark(reply.Watermark)
	book, stamp := &a.stamps, exchange.Stamp{Seq: reply.Seq, Proof: reply.Proof}
	kept := book.latest[l.shard]
	if judged := closes && kept == l.shown; stamp == kept || stamp.Seq <= kept.Seq && (!judged || kept.Seq == 0) {
		return
	}
	book.latest[l.shard] = stamp
	if kept.Seq == 0 {
		a.anchor(l.shard)
	}
	a.saveSoon()
}

func (a *Agent) keepWatermark(w exchange.Watermark) {
	switch id := &a.identity; {
	case w.Version < id.latestWatermark().Version, w.Version == id.latestWatermark().Version && (w.Interim || id.Interim.Version == 0):
		return
	case w.Interim:
		id.Interim = w
	default:
		id.Watermark, id.Interim = w, exchange.Watermark{}
	}
	a.saveSoon()
}

func (id Identity) latestWatermark() exchange.Watermark { return cmp.Or(id.Interim, id.Watermark) }

func (a *Agent) noteSettled(settled bool) {
	if settled && a.identity.Unsure {
		a.identity.Unsure = false
		a.saveSoon()
	}
}

func (a *Agent) saveSoon() {
	book := &a.stamps
	book.unsaved = true
	if a.config.Save != nil && !book.saving {
		book.saving = true
		a.loop.Go(a.saveStamps)
	}
}

// anchor follows a shard's first stamp. A rollback to before that shard was added would leave nobody to show the stamp to.
// So if no later shard has given one, the machine spends a number at the first shard too, which every history has.
func (a *Agent) anchor(shard ident.Shard) {
	const first ident.Shard = 1
	stampedLater := func(l *lane) bool { return l.shard > shard && a.stamps.latest[l.shard].Seq > 0 }
	if shard != first && !slices.ContainsFunc(a.lanes, stampedLater) {
		l := a.lane(first)
		l.ungreeted, l.anchors = true, true
	}
}

// saveStamps saves at once, and then after each pause for as long as there is news. Run's end cuts a pause short.
func (a *Agent) saveStamps() {
	for a.copyStamps() {
		a.saveIdentity()
		sleep.For(a.loop.Ctx, saveStampsEvery)
	}
}

func (a *Agent) copyStamps() (changed bool) {
	a.loop.Lock()
	defer a.loop.Unlock()
	book := &a.stamps
	book.saving, book.unsaved = book.unsaved, false
	a.updateIdentity()
	return book.saving
}

// handleMuster shows a shard its stamp, whatever else the machine is doing.
func (a *Agent) handleMuster(body []byte) error {
	var muster wire.Muster
	if err := muster.Decode(body); err != nil {
		return err
	}
	answer := exchange.Present{Call: muster.Call, Stamp: a.stampFor(muster.Shard), Watermark: a.identity.latestWatermark(), Unsure: a.identity.Unsure}
	frame := wire.Present{Shard: muster.Shard, Hello: *a.hello(), Sealed: a.channel.SealRequest(nil, wire.MusterShard, answer.Append(nil))}
	a.link.out = frame.Append(a.link.out)
	return nil
}
