package api

import (
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// Calls that a client makes on its way to a Submit.
var (
	// HasRoom is refused if a quota or a full cluster would refuse the job now. It reserves nothing.
	HasRoom = Method[RoomRequest, None]{Name: "has-room", Roles: customers}
	// Heed says that a Warning has reached the customer. It returns the Heeded with which later submits go on.
	Heed = Method[None, uint64]{Name: "heed", Roles: customers, Dated: true}
	// ReadPack returns up to PageBytes of a sealed pack, and fewer only at its end.
	ReadPack = Method[PackRequest, SegmentBytes]{Name: "read-pack", Roles: customers}
)

// Warning refuses each submit, until Heed is called. A client's user sees it as Refused.
const Warning Code = "warning"

// A RoomRequest describes an upload whose function and data are in the store.
type RoomRequest struct {
	Job        ident.Job `json:"job"`
	Terms      job.Terms `json:"terms"`
	InputBytes uint64    `json:"input_bytes"`
	// Cut is the one that the upload will have. The other fields are the whole job's.
	Cut job.Cut `json:"cut,omitempty"`
}

// A PackRequest names a place in the pack of an upload that starts with the group First.
type PackRequest struct {
	Job    ident.Job `json:"job"`
	First  uint32    `json:"first"`
	Offset uint32    `json:"offset"`
}
