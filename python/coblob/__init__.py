"""Client of coblob."""
