package sim

import "capline/internal/base/blob"

// CellLimit is a bucket's.
func (storeLine) CellLimit() int { return blob.MaxBucketCell }
