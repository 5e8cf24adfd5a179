#include "protocol/metadata/entry_proposer.h"
