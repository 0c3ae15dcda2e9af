#include "server/shard/contents/file_service.h"

namespace fieldlock {

FileService::FileService(TransactionEnvironment& environment, ObjectStore* store,
                         const StoreLocation* location, const AuthorityOptions& options)
    : context_(environment.context),
      space_(environment.space),
      options_(options),
      store_(context_, environment.router, space_, store, location, options.log_warning),
      nameless_files_(environment, recaller_, options.content_retention, options.contents) {}

void FileService::start() {
  if (!space_.has_store) return;
  store_.start();
  trimmer_.start();
  nameless_files_.start();
}

void FileService::observe_mutation(Peer sender, const Mutation& mutation) {
  const auto* create = std::get_if<CreateOperation>(&mutation.operation);
  if ((create != nullptr && create->file_creation >= FileCreation::leased) ||
      std::holds_alternative<ContentOperation>(mutation.operation))
    recaller_.record_session(mutation.client, sender);
}

Task<FileResult> FileService::handle(Peer sender, FileCall call) {
  if (!space_.has_store && !std::holds_alternative<StoreQuery>(call.request))
    co_return FileResult{Status::not_supported};
  if (std::holds_alternative<RecallAnswer>(call.request)) recaller_.record_session(call.client, sender);
  co_return co_await std::visit([&](const auto& request) { return handle_request(call, request); },
                                call.request);
}

Task<std::optional<InodeRow>> FileService::read_committed_inode(InodeId inode) {
  Workspace workspace{space_};
  std::optional<InodeRow> row =
      co_await compute_with_rows(workspace, [&](Workspace& rows) { return rows.read_inode(inode); });
  co_await space_.state.wait_until_readable(workspace.get_required_index());
  co_return row;
}

Task<FileResult> FileService::handle_request(const FileCall& /*call*/, const StoreQuery& /*query*/) {
  StoreDescription description{.retention = options_.content_retention,
                               .lease_duration = context_.cluster_map.lease_duration};
  if (space_.has_store) {
    description.location = store_.get_location();
    description.epoch = co_await store_.wait_for_epoch();
  }
  co_return FileResult{.reply = std::move(description)};
}

Task<FileResult> FileService::handle_request(const FileCall& call, const MapRead& read) {
  return maps_.read_map(call, read);
}

Task<FileResult> FileService::handle_request(const FileCall& call, const UploadSigning& signing) {
  const NamespaceEpoch epoch = co_await store_.wait_for_epoch();
  const std::optional<InodeRow> row = co_await read_committed_inode(signing.inode);
  if (!row) co_return FileResult{Status::stale};
  const MapState map = get_map_state(*row);
  if (map.holder != call.client || map.generation != signing.generation)
    co_return FileResult{Status::lock_lost};
  if (signing.publication < map.get_next_publication_number()) co_return FileResult{Status::invalid_argument};
  std::vector<std::string> signatures;
  for (const BlockUpload& block : signing.blocks) {
    const ObjectId object{epoch, signing.generation, signing.publication, block.index};
    signatures.push_back(store_.get_objects().sign_put(make_object_name(signing.inode, object), block.size));
  }
  co_return FileResult{.reply = std::move(signatures)};
}

Task<FileResult> FileService::handle_request(const FileCall& /*call*/, const ObjectSigning& signing) {
  co_return FileResult{
      .reply = store_.get_objects().sign_get(make_object_name(signing.owner, signing.object), 0, 0)};
}

Task<FileResult> FileService::handle_request(const FileCall& call, const FlushRequest& request) {
  co_await recaller_.request_flush(request.inode, call.client);
  const std::optional<InodeRow> row = co_await read_committed_inode(request.inode);
  if (!row) co_return FileResult{Status::stale};
  if (const Status status = check_regular_file(row->type); status != Status::ok) co_return FileResult{status};
  co_return FileResult{.reply = row->select(request.inode, Groups::size).size.value_or(SizeGroup{})};
}

Task<FileResult> FileService::handle_request(const FileCall& call, const RecallAnswer& answer) {
  recaller_.handle_answer(call.client, answer);
  nameless_files_.handle_presence(answer.recall.inode, call.client);
  co_return FileResult{};
}

Task<FileResult> FileService::handle_request(const FileCall& /*call*/, const RetentionReport& report) {
  co_return FileResult{.reply = nameless_files_.handle_report(report)};
}

}  // namespace fieldlock
