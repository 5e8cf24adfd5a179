#include "protocol/metadata/log_copy_writer.h"
