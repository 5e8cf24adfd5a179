#include "protocol/metadata/etcd_log_reader.h"
