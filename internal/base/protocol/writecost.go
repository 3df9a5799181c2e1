package protocol

// KeyOverheadBytes is what each key counts against the size limits, in addition to its length and its value.
const KeyOverheadBytes = 64

// Add adds other, which may be nil, to c.
func (c *WriteCost) Add(other *WriteCost) {
	c.RowBytes += other.GetRowBytes()
	c.IndexBytes += other.GetIndexBytes()
	c.ReadBytes += other.GetReadBytes()
}

// Exceeds reports whether any component of c is above that of budget.
func (c *WriteCost) Exceeds(budget *WriteCost) bool {
	return c.RowBytes > budget.RowBytes || c.IndexBytes > budget.IndexBytes || c.ReadBytes > budget.ReadBytes
}
