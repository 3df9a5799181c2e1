package follow

import (
	"fmt"

	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/go-mysql-org/go-mysql/replication"
	"github.com/google/uuid"
)

// transactionID names a transaction in messages, in --skip-transaction and in the checkpoint.
type transactionID struct {
	source, file string
	offset       uint32
	mysqlGTID    *replication.GTIDEvent
	mariaDBGTID  *mysql.MariadbGTID
}

func (id *transactionID) hasMySQLGTID() bool { return id.mysqlGTID != nil && id.mysqlGTID.GNO != 0 }

func (id *transactionID) String() string {
	switch {
	case id.mariaDBGTID != nil:
		return fmt.Sprintf("%s@%s", id.source, id.mariaDBGTID)
	case id.hasMySQLGTID():
		gtids := mysql.NewMysqlGTIDSet()
		gtids.AddGTIDWithTag(uuid.UUID(id.mysqlGTID.SID), id.mysqlGTID.Tag, id.mysqlGTID.GNO)
		return fmt.Sprintf("%s@%s", id.source, &gtids)
	}
	return fmt.Sprintf("%s@%s:%d", id.source, id.file, id.offset)
}

// positionTracker accumulates the GTIDs of a position.
type positionTracker struct{ gtids mysql.GTIDSet }

func newPositionTracker(source *Source, start Position) (positionTracker, error) {
	gtids, err := mysql.ParseGTIDSet(source.getFlavor(), start.GTIDs)
	return positionTracker{gtids}, err
}

// addGTID adds the GTID of id, which may be nil or have none.
func (p positionTracker) addGTID(id *transactionID) error {
	switch {
	case id == nil:
	case id.mariaDBGTID != nil:
		return p.gtids.(*mysql.MariadbGTIDSet).AddSet(id.mariaDBGTID)
	case id.hasMySQLGTID():
		p.gtids.(*mysql.MysqlGTIDSet).AddGTIDWithTag(uuid.UUID(id.mysqlGTID.SID), id.mysqlGTID.Tag, id.mysqlGTID.GNO)
	}
	return nil
}

func (p positionTracker) completePosition(position Position) Position {
	position.GTIDs = p.gtids.String()
	return position
}
