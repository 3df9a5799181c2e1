package multiraft

import "github.com/hotsplit/hotsplit/internal/base/protocol"

// checkDivergence reports whether the replica has committed an entry that a leader lacks, and halts it if message shows that.
//
// That takes more old disks than a partition tolerates. Raft compares no entry below the commit index, so the replica
// would acknowledge entries that it does not have, or reject them and force an election, for ever.
func (g *Group) checkDivergence(message *protocol.RaftMessage) bool {
	if !g.isDiverged && message.Term >= g.hardState.Term && g.conflictsWithCommitted(message) {
		g.isDiverged = true
		g.node.config.Logger.Error("the replica has halted: it has committed entries that its leader lacks, so acknowledged writes may be lost",
			"partition", g.id, "commit_index", g.hardState.Commit)
		g.publishStatus()
	}
	return g.isDiverged
}

// conflictsWithCommitted compares the last entry of an append that is committed here. Up to hardState.Commit,
// the storage can still have entries that a pending write replaces, so the limit is lower.
func (g *Group) conflictsWithCommitted(message *protocol.RaftMessage) bool {
	committedIndex := max(g.applied, g.startCommitIndex)
	if message.Index > committedIndex {
		return false
	}
	compared := entryID{message.LogTerm, message.Index}
	if entryCount := min(uint64(len(message.Entries)), committedIndex-message.Index); entryCount > 0 {
		compared = entryID{message.Entries[entryCount-1].Term, message.Index + entryCount}
	}
	if compared.index < g.storage.baseIndex {
		return compared.term > g.storage.baseTerm
	}
	term, err := g.storage.Term(compared.index)
	return err == nil && term != compared.term
}
