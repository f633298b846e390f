package job

import (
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

// StoredRoom is that of the groups which the job runs. No server knows a group's documents, so each counts as an average one, unless the customer has declared more.
func (o *Order) StoredRoom() int64 {
	run := o.Terms
	if o.Skipped > 0 {
		run.Groups -= o.Skipped
		run.Documents = (run.Documents*uint64(run.Groups) + uint64(o.Terms.Groups) - 1) / uint64(o.Terms.Groups)
		run.Documents = max(run.Documents, min(o.RunDocuments, o.Terms.Documents))
	}
	return run.StoredRoom()
}
