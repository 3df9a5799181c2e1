package controller

import (
	"errors"

	"github.com/dustin/go-humanize/english"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// publishTables ends bulk loads. The new versions get a timestamp above every ingested row, so AS OF reads no partial load.
func (u *update) publishTables(record *protocol.JobRecord, request *protocol.PublishTables) error {
	tableIDs, verb := request.GetTableIds(), "end"
	if request.GetContinuesLoad() {
		verb = "resume"
	}
	for _, tableID := range tableIDs {
		table, err := u.state.findTable(tableID)
		if err != nil {
			return err
		}
		if table.LoadId != 0 && request.ContinuesLoad {
			u.editTable(tableID)
		} else if table.LoadId != 0 {
			u.editTable(tableID).LoadId = 0
		}
	}
	record.Description, record.PublishedTableIds = verb+" the load of "+english.Plural(len(tableIDs), "table", ""), tableIDs
	return nil
}

// fenceLoads makes every partition refuse the loaders of earlier versions of the tables.
func (j *schemaJob) fenceLoads(tableIDs []uint32) error {
	for _, tableID := range tableIDs {
		if err := j.pushSchema(tableID); err != nil && !errors.Is(err, errObsolete) {
			return err
		}
	}
	return nil
}
