#include "protocol/metadata/etcd_log_writer.h"
