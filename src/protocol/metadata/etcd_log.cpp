#include "protocol/metadata/etcd_log.h"
