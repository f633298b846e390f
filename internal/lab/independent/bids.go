package independent

import (
	"iter"
	"maps"

	"capline/internal/proto/ident"
)

// mostHeld is the manual's limit on the tasks that a machine holds at one shard.
const mostHeld = 128

// turnsByMachine yields each machine's turns at the job's shard. A restore takes numbers back, so it parts them too.
func (t trial) turnsByMachine() iter.Seq[[]Turn] {
	type life struct {
		machine  ident.Machine
		shard    ident.Shard
		restored bool
	}
	turns := map[life][]Turn{}
	for _, turn := range t.Turns {
		if l := (life{turn.Machine, turn.Shard, turn.Answered > t.Restored}); t.isOn(turn.Shard) {
			turns[l] = append(turns[l], turn)
		}
	}
	return maps.Values(turns)
}

// checkBidRoom: however often a shard is shown a bid, it deals it no more than it has room for. A letter draws only with its own bid, and once.
func (t trial) checkBidRoom() {
	type bid struct {
		number uint64
		room   int
	}
	for turns := range t.turnsByMachine() {
		drawn, letters := map[bid]int{}, set[uint64]{}
		for _, turn := range turns {
			b := bid{turn.Bid, turn.Room}
			drawn[b] += turn.Drawn
			if drawn[b] > turn.Room || turn.Drawn > max(0, turn.Room-turn.Taken) || turn.Held > mostHeld {
				t.breach("a bid has drawn %d tasks with %+v", drawn[b], turn)
			}
			if turn.HasLetter && turn.Drawn > 0 {
				if turn.Letter != turn.Bid || letters[turn.Letter] {
					t.breach("a letter drew twice, or with another's bid: %+v", turn)
				}
				letters[turn.Letter] = true
			}
		}
	}
}

// checkResends: a list has the keys that were missed by name. Beyond those it has at most what the repeated bid had room to draw.
func (t trial) checkResends() {
	for turns := range t.turnsByMachine() {
		for _, turn := range turns {
			if turn.Withheld > 0 || turn.Unnamed > max(0, turn.Room-turn.Taken) {
				t.breach("a list did not have just the keys that were missed: %+v", turn)
			}
		}
	}
}

// checkSpentNumbers: under any later leader, a bid draws only on the numbers that were still unspent. So a newer letter voids it.
func (t trial) checkSpentNumbers() {
	for turns := range t.turnsByMachine() {
		for _, turn := range turns {
			for _, earlier := range turns {
				if !turn.After(earlier.Span) {
					continue
				}
				spent := earlier.Spent
				if !earlier.Rejected {
					spent = max(spent, earlier.Letter)
				}
				void := turn.HasLetter && turn.Letter <= spent || spent+uint64(turn.Drawn) > turn.Bid+uint64(turn.Room)
				if turn.Spent < spent || turn.Drawn > 0 && void {
					t.breach("%+v came after %+v", turn, earlier)
				}
			}
		}
	}
}
