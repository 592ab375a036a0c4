package catalogue

// NewWithLimit returns an empty catalogue with itemLimit in place of maxTotalItemCount.
func NewWithLimit(itemLimit int) *Catalogue { return &Catalogue{itemLimit: itemLimit} }
