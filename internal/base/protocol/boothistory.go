package protocol

import "slices"

// LacksMark reports whether the disk has gone back behind mark. A mark without a boot id names no record.
func (h *BootHistory) LacksMark(mark *DiskMark) bool {
	if mark.GetBootId() == 0 {
		return false
	}
	index := slices.IndexFunc(h.Boots, func(boot *DiskMark) bool { return boot.BootId == mark.BootId })
	return index < 0 || slices.ContainsFunc(h.Boots[index+1:], func(boot *DiskMark) bool { return boot.RecordNumber < mark.RecordNumber })
}
