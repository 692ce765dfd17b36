package ledger

// RemoveNode is the transaction that deletes all that the ledger has of n, unless its record has changed since n was read.
func RemoveNode(n Node) Txn {
	t := Deregister(n)
	t.Then = append(t.Then, Delete(awaitedKey(n.Name)))
	return t
}

// Deregister is [RemoveNode] for a node that may be started again, so that an upgrade still waits for it.
func Deregister(n Node) Txn {
	return Txn{
		If:   []Compare{Unchanged(NodeKey(n.Name), n.Rev)},
		Then: []Op{Delete(NodeKey(n.Name)), Delete(BuildKey(n.Name)), Delete(foldersPrefix + n.Name), DropObjection(n.Name)},
	}
}
