// Messages between nodes. The transport identifies the sending and the receiving incarnation of each.
#pragma once

#include <variant>

#include "protocol/format/failover_messages.h"
#include "protocol/format/heartbeat_messages.h"
#include "protocol/format/lease_messages.h"
#include "protocol/format/node_lease_messages.h"
#include "protocol/format/read_messages.h"
#include "protocol/format/record_messages.h"
#include "protocol/format/recovery_messages.h"
#include "protocol/format/routing_messages.h"
#include "protocol/format/subscription_messages.h"
#include "protocol/format/write_messages.h"

namespace coblob::protocol {

using Message =
    std::variant<Forwarded, LinkProbe, ForwardedPull, SourceQuery, SourceOffer, RevisionNotice, MetadataRequest,
                 MetadataReply, ShardUpdate, LeaseAnnouncement, LeaseReport, LapseQuery, LapseAnswer, Heartbeat,
                 FetchRequest, FetchReply, Invalidation, InvalidationAnswer, ListRequest, ListReply, WriteRequest,
                 WriteReply, WriteRefusal, StageRequest, PreloadRequest, StageReply, StageCancellation, Append,
                 AppendReply, AppendRefusal, SpareRequest, SpareReply, MemoryShortage, MoveProposal, TermNotice,
                 TermNoticeAnswer, LogRequest, LogReply, BackfillRequest, BackfillPage, BackfillProgress,
                 PayloadRequest, RevalidationRequest, RevalidationReply, RefillRequest, PrefixRegistration,
                 PrefixRegistrationReply, SettledChange, EventBatch, EventBatchReply, BackupReadRequest,
                 BackupReadReply, RemovalNotice, RemovalAnswer, SwapRequest, DataProbe>;

}  // namespace coblob::protocol
