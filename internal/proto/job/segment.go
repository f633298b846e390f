package job

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"

	"capline/internal/proto/ident"
)

// A Segment is the random name of a blob that holds some of one job's large results, one after another. It never changes.
type Segment [12]byte

// SegmentsFolder has a folder of segments for each job.
const SegmentsFolder = "archives/results/"

// SegmentsOf is the folder of a job's segments.
func SegmentsOf(id ident.Job) string { return SegmentsFolder + id.String() }

// Key is the segment's key in the blob store.
func (s Segment) Key(id ident.Job) string { return SegmentsOf(id) + "/" + hex.EncodeToString(s[:]) }

// A Location says where a large result's sealed records begin. The zero value is nowhere.
type Location [len(Segment{}) + 4]byte

// At returns the location of an offset in the segment.
func (s Segment) At(offset uint32) Location {
	return Location(binary.BigEndian.AppendUint32(s[:], offset))
}

// Segment returns the location's segment.
func (l Location) Segment() Segment { return Segment(l[:]) }

// Offset returns the location's offset.
func (l Location) Offset() uint32 { return binary.BigEndian.Uint32(l[len(Segment{}):]) }

// StoredRoom bounds the large results of a job on these terms in the blob store.
func (t Terms) StoredRoom() int64 {
	if !t.Function.Large {
		return 0
	}
	return t.Function.StoredRoom(uint64(t.Groups), t.Documents) + int64(t.Groups)*bytesForSeal
}

// StoredRoom is that of the groups which the job runs. The quota reserves it, and the job is ended if it stores more.
// No server knows a group's documents. Unless the customer has declared them, they are all but one for each group that is left out.
func (o *Order) StoredRoom() int64 {
	run := o.Terms
	if o.Skipped > 0 {
		run.Groups -= o.Skipped
		most := run.Documents - min(run.Documents, uint64(o.Skipped))
		average := (run.Documents*uint64(run.Groups) + uint64(o.Terms.Groups) - 1) / uint64(o.Terms.Groups)
		run.Documents = max(average, min(cmp.Or(o.RunDocuments, most), most))
	}
	return run.StoredRoom()
}
