package exchange

import "testing"

func FuzzBeat(f *testing.F) {
	f.Add(Beat{Token: 1 << 40, Instance: 7}.Append(nil))
	f.Add(BeatReply{Token: 1 << 40, Again: true, Bar: Revoked}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var beat, beatAgain Beat
		if beat.Decode(data) == nil && (beatAgain.Decode(beat.Append(nil)) != nil || beatAgain != beat) {
			t.Errorf("%+v came back as %+v", beat, beatAgain)
		}
		var reply, replyAgain BeatReply
		if reply.Decode(data) == nil && (replyAgain.Decode(reply.Append(nil)) != nil || replyAgain != reply) {
			t.Errorf("%+v came back as %+v", reply, replyAgain)
		}
	})
}
