#include "protocol/metadata/etcd_log_trimmer.h"
