#include "protocol/metadata/peer_log_sync.h"
