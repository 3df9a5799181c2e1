package controller

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

func (u *update) changeViews(record *protocol.JobRecord, change *protocol.ChangeViews) error {
	s, isReplaced := u.state, false
	created := &protocol.Table{Database: change.Database, Name: change.Created.GetName()}
	for _, name := range change.Dropped {
		view := s.catalog.GetView(name.Database, name.Name)
		if view == nil {
			return sqlerror.New(sqlerror.UnknownTable, "Table '%s.%s' doesn't exist", name.Database, name.Name)
		} else if expected := s.getExpectedView(change, view); expected != nil && !expected.EqualVT(view) {
			return sqlerror.New(sqlerror.TableDefinitionChanged, "view '%s.%s' was changed concurrently; not applied, retry", name.Database, name.Name)
		}
		database := u.editDatabase(name.Database)
		database.Views = slices.DeleteFunc(database.Views, func(other *protocol.View) bool { return other.Name == view.Name })
		isReplaced = isReplaced || view == s.catalog.GetView(created.Database, created.Name)
		record.Description = "drop view " + database.Name + "." + view.Name
	}
	if record.Done = true; change.Created == nil {
		return nil
	}
	if err := catalog.ValidateName(created.Name, sqlerror.WrongTableName); err != nil {
		return err
	} else if size := change.Created.SizeVT(); size > catalog.MaxDefinitionBytes {
		return sqlerror.New(sqlerror.TooManyColumns, "The definition of view '%s' has %d bytes; the maximum is %d", created.Name, size, catalog.MaxDefinitionBytes)
	} else if s.isReserved(created) {
		return errBusy
	} else if err := s.claimTableName(created); err != nil && !isReplaced {
		return err
	}
	database := u.editDatabase(created.Database)
	database.Views, record.Description = append(database.Views, change.Created), "create view "+created.FormatName()
	return nil
}

// getExpectedView returns the definition that change requires of its dropped view, or nil.
// A router of cluster version 4 names none, but its rename creates that definition under another name.
func (s *clusterState) getExpectedView(change *protocol.ChangeViews, dropped *protocol.View) *protocol.View {
	if change.Expected != nil || change.Created == nil || s.catalog.GetView(change.Database, change.Created.Name) == dropped {
		return change.Expected
	}
	expected := change.Created.CloneVT()
	expected.Name = dropped.Name
	return expected
}

// editDatabase returns the update's copy of an existing database.
func (u *update) editDatabase(name string) *protocol.Database {
	databases := u.editCatalog().Databases
	return databases[slices.IndexFunc(databases, func(database *protocol.Database) bool { return database.Name == u.state.catalog.GetDatabase(name).Name })]
}
