package mysqlserver

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// statementTable holds the prepared statements of a connection.
type statementTable struct {
	// recent caches byID at id%len(recent). A lookup in a cold map misses the CPU cache twice.
	recent [8]*preparedStatement
	byID   map[uint32]*preparedStatement
	lastID uint32
	// Totals over byID, each limited by Config.MaxPacketBytes.
	textBytes     int
	longDataBytes int
	// metadataBytes estimates the rest of the statements' memory. charge covers all three totals.
	metadataBytes int
	charge        memorybudget.Charge
}

type preparedStatement struct {
	id        uint32
	statement Statement
	textBytes int
	isQuery   bool
	binder    parameterBinder
	// longDataErr is reported by the next execution, because
	// COM_STMT_SEND_LONG_DATA has no response.
	longDataErr error
}

// parameterDefinitions describes a parameter of each kind. A driver whose language has
// only doubles, such as mysql2, binds an integer only where the definition asks for one.
var parameterDefinitions = func() map[rowcodec.Kind][]byte {
	const textCollationID = 45
	definitions := map[rowcodec.Kind][]byte{}
	for kind, column := range map[rowcodec.Kind]Column{
		rowcodec.KindNull: {Type: TypeVarString}, rowcodec.KindBytes: {Type: TypeVarString},
		rowcodec.KindString: {Type: TypeVarString, CollationID: textCollationID},
		rowcodec.KindInt:    {Type: TypeLongLong}, rowcodec.KindUint: {Type: TypeLongLong, Flags: FlagUnsigned},
		rowcodec.KindDecimal: {Type: TypeDecimal, Decimals: rowcodec.MaxDecimalScale}, rowcodec.KindDouble: {Type: TypeDouble},
		rowcodec.KindDate: {Type: TypeDate}, rowcodec.KindDateTime: {Type: TypeDateTime, Decimals: 6}, rowcodec.KindTime: {Type: TypeTime, Decimals: 6},
	} {
		column.Name, column.CollationID = "?", cmp.Or(column.CollationID, binaryCollationID)
		definitions[kind] = column.appendDefinition(nil)
	}
	return definitions
}()

func describeParameters(kinds []rowcodec.Kind) *ColumnSet {
	definitions := make([][]byte, len(kinds))
	for index, kind := range kinds {
		definitions[index] = parameterDefinitions[kind]
	}
	return &ColumnSet{definitions: definitions}
}

func (c *connection) prepareStatement(payload []byte) error {
	text, rest := cutStatement(payload)
	if len(rest) > 0 {
		return errMultipleStatements
	}
	table, config := &c.statements, &c.server.config
	if len(table.byID) >= config.MaxPreparedStatements || table.textBytes+len(text) > config.MaxPacketBytes {
		return newTooManyStatementsError(config.MaxPreparedStatements, config.MaxPacketBytes)
	}
	statement, err := c.session.Prepare(c.ctx, string(text))
	if err != nil {
		return err
	}
	parameterCount, columns := len(statement.GetParameterKinds()), statement.GetColumns()
	if parameterCount > math.MaxUint16 || len(columns) > math.MaxUint16 {
		return errTooManyParameters
	}
	id := table.addStatement(&preparedStatement{
		statement: statement, textBytes: len(text), isQuery: startsWithSelect(text), binder: parameterBinder{parameterCount: parameterCount},
	})
	if err := c.chargeStatements(); err != nil {
		c.removeStatement(id)
		return err
	}

	response := binary.LittleEndian.AppendUint32([]byte{markerOK}, id)
	response = binary.LittleEndian.AppendUint16(response, uint16(len(columns)))
	response = binary.LittleEndian.AppendUint16(response, uint16(parameterCount))
	c.writePacket(append(response, 0, 0, 0)) // A reserved byte and the warning count.
	c.writeColumnDefinitions(describeParameters(statement.GetParameterKinds()))
	c.writeColumnDefinitions(NewColumnSet(columns))
	return nil
}

func (t *statementTable) addStatement(prepared *preparedStatement) uint32 {
	if t.byID == nil {
		t.byID = map[uint32]*preparedStatement{}
	}
	for t.lastID++; t.lastID == 0 || t.byID[t.lastID] != nil; {
		t.lastID++
	}
	prepared.id, t.byID[t.lastID] = t.lastID, prepared
	t.textBytes += prepared.textBytes
	t.metadataBytes += prepared.getMetadataBytes()
	return t.lastID
}

// findStatement reads a statement id from fields and returns that statement.
func (t *statementTable) findStatement(fields *decoder) (*preparedStatement, error) {
	id := uint32(fields.readUint(4))
	recent := t.getRecentEntry(id)
	if *recent == nil || (*recent).id != id {
		if *recent = t.byID[id]; *recent == nil {
			return nil, newUnknownStatementError(id)
		}
	}
	return *recent, nil
}

// getHeaderLength bounds the part of the command at start that precedes its parameter values.
func (t *statementTable) getHeaderLength(start []byte) int {
	const commandAndIDLength = 5
	if prepared, _ := t.findStatement(&decoder{rest: start[1:]}); prepared != nil && start[0] == commandExecute {
		return commandAndIDLength + prepared.binder.getMaxHeaderLength()
	}
	return commandAndIDLength
}

func (t *statementTable) getRecentEntry(id uint32) **preparedStatement {
	return &t.recent[id%uint32(len(t.recent))]
}

func (c *connection) clearLongData(prepared *preparedStatement) {
	if prepared.binder.longData != nil {
		for _, data := range prepared.binder.longData {
			c.statements.longDataBytes -= len(data)
		}
		_ = c.chargeStatements() // A decrease cannot fail.
	}
	prepared.binder.longData, prepared.longDataErr = nil, nil
}

func (p *preparedStatement) getMetadataBytes() int {
	const statementBytes, columnBytes, parameterBytes = 448, 96, 3
	return statementBytes + columnBytes*len(p.statement.GetColumns()) + parameterBytes*p.binder.parameterCount + p.statement.GetTypeBytes()
}

func (c *connection) chargeStatements() error {
	t := &c.statements
	return c.memory.Set(&t.charge, t.textBytes+t.longDataBytes+t.metadataBytes)
}

// executeStatement runs COM_STMT_EXECUTE. A request for a cursor is declined,
// as the protocol allows, and the rows are streamed instead, unless c.requiresCursor.
func (c *connection) executeStatement(payload []byte) error {
	fields := decoder{rest: payload}
	prepared, err := c.statements.findStatement(&fields)
	if err != nil {
		return err
	}
	defer c.clearLongData(prepared)
	refusesRows := c.requiresCursor && len(fields.rest) > 0 && fields.rest[0]&cursorReadOnlyFlag != 0
	parameters, isValid := prepared.binder.decodeParameters(c.parameters[:0], &fields)
	c.parameters = parameters
	defer clear(parameters) // They would keep a large input buffer alive.
	if prepared.longDataErr != nil {
		return prepared.longDataErr
	}
	if !isValid {
		return newMalformedPacketError("COM_STMT_EXECUTE")
	}
	if refusesRows && len(prepared.statement.GetColumns()) > 0 {
		return errCursorUnsupported
	}
	c.pending.isAllowed = c.pending.isAllowed && prepared.binder.longData == nil // A restart would lack it.
	c.writer.reset(true)
	c.writer.refusesRows = refusesRows // A statement such as SHOW has columns only once it runs.
	result, err := prepared.statement.Execute(c.ctx, parameters, &c.writer)
	return c.finishStatement(result, err, 0)
}

func (c *connection) receiveLongData(payload []byte) {
	fields := decoder{rest: payload}
	prepared, _ := c.statements.findStatement(&fields)
	if prepared == nil {
		return
	}
	index, limit := int(fields.readUint(2)), c.server.config.MaxPacketBytes
	switch {
	case fields.isMalformed || index >= prepared.binder.parameterCount:
		prepared.longDataErr = newMalformedPacketError("COM_STMT_SEND_LONG_DATA")
	case c.statements.longDataBytes+len(fields.rest) > limit:
		prepared.longDataErr = newPacketTooLargeError(limit)
	default:
		if prepared.binder.longData == nil {
			prepared.binder.longData = map[int][]byte{}
		}
		prepared.binder.longData[index] = append(prepared.binder.longData[index], fields.rest...)
		c.statements.longDataBytes += len(fields.rest)
		if err := c.chargeStatements(); err != nil {
			c.clearLongData(prepared)
			prepared.longDataErr = err
		}
	}
}

func (c *connection) resetStatement(payload []byte) error {
	prepared, err := c.statements.findStatement(&decoder{rest: payload})
	if err == nil {
		c.clearLongData(prepared)
	}
	return err
}

func (c *connection) closeStatement(payload []byte) {
	fields := decoder{rest: payload}
	c.removeStatement(uint32(fields.readUint(4)))
}

func (c *connection) removeStatement(id uint32) {
	if prepared := c.statements.byID[id]; prepared != nil {
		c.clearLongData(prepared)
		c.statements.textBytes -= prepared.textBytes
		c.statements.metadataBytes -= prepared.getMetadataBytes()
		delete(c.statements.byID, id)
		*c.statements.getRecentEntry(id) = nil
		_ = c.chargeStatements() // A decrease cannot fail.
	}
}

func (c *connection) closeAllStatements() {
	c.memory.Release(&c.statements.charge)
	c.statements = statementTable{lastID: c.statements.lastID}
}
