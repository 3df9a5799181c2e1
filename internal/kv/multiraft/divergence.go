package multiraft

import "github.com/hotsplit/hotsplit/internal/base/protocol"

// checkDivergence reports whether message must be dropped. It halts the replica if the leader has committed another entry than it has.
//
// That takes more old disks than a partition tolerates. Raft compares no entry below the commit index, so the replica
// would acknowledge entries that it does not have, or reject them and force an election, for ever.
//
// An uncommitted entry proves nothing: its leader may be deposed, since learnCommit and a snapshot do not tell the term of a commit.
func (g *Group) checkDivergence(message *protocol.RaftMessage) bool {
	if g.isDiverged || message.Term < g.hardState.Term || !g.conflictsWithCommitted(message) {
		return g.isDiverged
	}
	if message.Commit >= min(message.Index+uint64(len(message.Entries)), g.getComparedCommitIndex()) {
		g.isDiverged = true
		g.node.config.Logger.Error("the replica has halted: it has committed entries that its leader lacks, so acknowledged writes may be lost",
			"partition", g.id, "commit_index", g.hardState.Commit)
		g.publishStatus()
	}
	return true
}

// getComparedCommitIndex can be below hardState.Commit, up to which the storage can have entries that a pending write replaces.
func (g *Group) getComparedCommitIndex() uint64 { return max(g.applied, g.startCommitIndex) }

// conflictsWithCommitted compares the last entry of an append that is committed here.
func (g *Group) conflictsWithCommitted(message *protocol.RaftMessage) bool {
	committedIndex := g.getComparedCommitIndex()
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
