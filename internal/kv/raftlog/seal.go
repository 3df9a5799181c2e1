package raftlog

import "errors"

// SealIfIdle calls seal if nothing was written since its previous call.
func (l *Log) SealIfIdle() error {
	select {
	case l.writeLock <- struct{}{}:
		defer l.unlockWriter()
	default:
		return nil
	}
	w := &l.writer
	if w.idleRecordNumber != w.lastRecordNumber || w.isDiskFull { // The reserve is for records that free space.
		w.idleRecordNumber = w.lastRecordNumber
		return nil
	}
	return l.seal()
}

// seal ends the log with an empty record. Recovery cannot tell damage to the last record from a
// torn write, but it then can for every record that has content. The caller holds writeLock.
func (l *Log) seal() error {
	w := &l.writer
	if w.failure != nil || w.sealRecordNumber == w.lastRecordNumber {
		return nil //nolint:nilerr // Write reports the failure.
	}
	err := l.writeRecord(nil, l.segments[0].sequence, reserveNone)
	if errors.Is(err, ErrDiskFull) {
		return nil
	}
	w.sealRecordNumber = w.lastRecordNumber
	return err
}
