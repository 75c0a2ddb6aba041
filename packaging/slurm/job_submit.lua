-- Gives each job one "splay" licence for each accelerator that it may get, so that
-- `splay slurm-hold` can hold it until there is power. See docs/tasks/slurm.md.
-- If you have a job_submit.lua already, copy the rest of this file into it, and call
-- add_splay_licences and update_splay_licences from your own two functions, as the last lines do.

local LICENCE = "splay"
-- A plugin is not told each node's accelerators and processors, so they are read from slurm.conf, which is beside this file.
local DIRECTORY = debug.getinfo(1, "S").source:match("^@(.*/)") or "/etc/slurm/"

-- given returns a number of the request, or nil if the user left it out.
local function given(count)
	if count and count > 0 and count ~= slurm.NO_VAL and count ~= slurm.NO_VAL16 and count ~= slurm.NO_VAL16 + 1 then
		return count
	end
end

-- gpus counts a list such as "gres:gpu:a100:4,gres/gpu=2,gres:nic:1". In a request Slurm adds up the
-- models, and takes the same one named twice, or a count with no model, for the same accelerators.
local function gpus(list)
	local models, sum = {}, 0
	for item in (list or ""):gmatch("[^,]+") do
		local rest = item:gsub("^gres[:/]", ""):match("^gpu(.*)")
		if rest == "" or rest and rest:match("^[:=]") then
			local model, count = rest:match("^(.*)[:=](%d+)$")
			model = model or rest
			models[model] = math.max(models[model] or 0, tonumber(count) or 1)
		end
	end
	for model, count in pairs(models) do
		sum = sum + (model ~= "" and count or 0)
	end
	return math.max(sum, models[""] or 0)
end

-- each_host calls visit with each name in a list such as "a[01-03,7],b".
local function each_host(list, visit)
	local plain = list:gsub("%b[]", function(ranges) return (ranges:gsub(",", ";")) end)
	for name in plain:gmatch("[^,]+") do
		local before, ranges, after = name:match("^(.-)%[(.-)%](.*)$")
		if not ranges then
			visit(name)
		end
		for from, to in (ranges or ""):gmatch("(%d+)%-?(%d*)") do
			for i = tonumber(from), tonumber(to) or tonumber(from) do
				each_host(before .. string.format("%0" .. #from .. "d", i) .. after, visit)
			end
		end
	end
end

local function count_hosts(list)
	local count = 0
	each_host(list or "", function() count = count + 1 end)
	return count
end

-- settings returns those of a line such as "nodename=a cpus=4", with the defaults for the rest.
local function settings(line, defaults)
	local node = setmetatable({}, { __index = defaults })
	for key, value in line:gmatch("(%w+)=(%S+)") do
		node[key == "procs" and "cpus" or key] = tonumber(value) or value
	end
	return node
end

-- read_nodes notes the settings of each node in a file of Slurm's configuration, and in those that it includes.
local function read_nodes(path, nodes)
	local file = io.open(path:match("^/") and path or DIRECTORY .. path)
	if not file then
		return slurm.log_info("splay: cannot read %s, so a job that takes its nodes whole may get too few licences", path)
	end
	local text = file:read("*a") or ""
	file:close()
	for line in text:gsub("#[^\n]*", ""):gsub("\\%s*\n", " "):gmatch("[^\n]+") do
		local lower = line:lower():gsub('"', "")
		local names = lower:match("^%s*nodename=(%S+)")
		if lower:match("^%s*include%s") then
			read_nodes(line:match("^%s*%S+%s+(%S*)"), nodes)
		elseif names then
			local node = settings(lower, nodes.default)
			each_host(names, function(name) nodes[name] = node end)
		end
	end
end

-- processors_of returns a node's processors. Slurm takes a number that is left out for 1.
local function processors_of(node)
	local function count(key) return tonumber(node[key]) or 1 end
	local sockets = node.socketsperboard and count("boards") * count("socketsperboard") or tonumber(node.sockets) or count("boards")
	return tonumber(node.cpus) or sockets * count("corespersocket") * count("threadspercore")
end

-- hardware returns the most accelerators on one of a partition's nodes, the sum on all, and the nodes, of which those with
-- most processors come first. One that slurm.conf lacks is taken to have the mean. It keeps what it has read for a minute.
local known = { at = 0 }
local function hardware(partition)
	local list = partition.nodes or ""
	if math.abs(os.time() - known.at) >= 60 then
		known = { at = os.time(), nodes = {}, lists = {} }
		read_nodes("slurm.conf", known.nodes)
	end
	if not known.lists[list] then
		local most, sum, nodes = 0, 0, {}
		each_host(list:lower(), function(name)
			local node = known.nodes[name]
			local count = node and gpus(tostring(node.gres))
			most, sum = math.max(most, count or 0), sum + (count or 0)
			table.insert(nodes, { name = name, gpus = count or math.huge, settings = node,
				cpus = node and processors_of(node) or (given(partition.total_cpus) or 1) / (given(partition.total_nodes) or 1) })
		end)
		table.sort(nodes, function(a, b) return a.cpus > b.cpus end)
		known.lists[list] = { most, sum, nodes }
	end
	return known.lists[list][1], known.lists[list][2], known.lists[list][3]
end

-- has_features reports whether a node meets a constraint such as "a&(b|c)", which Slurm reads from left to right.
local function has_features(node, constraint)
	local features, meets = "," .. tostring(node.features or node.feature) .. ",", true
	local flat = constraint:gsub("%b()", function(part) return has_features(node, part:sub(2, -2)) and "<yes>" or "<no>" end)
	for operator, name in flat:gmatch("([&|,]?)([^&|,]+)") do
		local has = name == "<yes>" or features:find("," .. name .. ",", 1, true) ~= nil
		meets = operator == "|" and (meets or has) or operator ~= "|" and meets and has
	end
	return meets
end

-- suiting returns those of some nodes that have a job's features and memory. It returns nil if slurm.conf does not show
-- which they are: the constraint counts nodes or chooses among sets of them, a node is missing, or none suits the job.
local function suiting(nodes, job)
	local constraint, suited = (job.features or ""):lower(), {}
	if constraint:find("[*[]") then
		return nil
	end
	for _, node in ipairs(nodes) do
		if not node.settings then
			return nil
		end
		local memory = (tonumber(node.settings.realmemory) or 1) - (tonumber(node.settings.memspeclimit) or 0)
		if has_features(node.settings, constraint) and memory >= (given(job.min_mem_per_node) or 0) then
			table.insert(suited, node)
		end
	end
	return suited[1] and suited
end

-- fewest returns how few of some nodes can give a job so many processors, with at most cpus_on_each from one.
-- The nodes that it names come first, and no task is split.
local function fewest(nodes, job, cpus, cpus_on_each)
	local named, excluded, count = {}, {}, 0
	each_host((job.req_nodes or ""):lower(), function(name) named[name] = true end)
	each_host((job.exc_nodes or ""):lower(), function(name) excluded[name] = true end)
	local per_task, per_node = given(job.cpus_per_task) or 1, gpus(job.tres_per_node)
	local function take(node)
		count, cpus = count + 1, cpus - math.floor(math.min(node.cpus, cpus_on_each) / per_task) * per_task
	end
	for _, node in ipairs(next(named) and nodes or {}) do
		if named[node.name] then
			take(node)
		end
	end
	for _, node in ipairs(nodes) do
		if cpus <= 0 then
			break
		elseif not named[node.name] and not excluded[node.name] and math.min(node.cpus, cpus_on_each) >= per_task and node.gpus >= per_node then
			take(node)
		end
	end
	return count
end

-- NARROWING are the other fields of a request that may keep it off a large node, or off some of that node's processors.
local NARROWING = { "reservation", "min_mem_per_cpu", "mem_per_tres", "pn_min_tmp_disk", "contiguous",
	"sockets_per_node", "cores_per_socket", "threads_per_core", "ntasks_per_socket", "ntasks_per_core", "core_spec" }

-- narrowed reports whether a job asks more of its nodes than suiting and fewest heed, such as a reservation or a model of accelerator.
local function narrowed(job)
	for _, field in ipairs(NARROWING) do
		local value = job[field]
		if type(value) == "string" and value ~= "" or type(value) == "number" and given(value) then
			return true
		end
	end
	for _, field in ipairs({ "tres_per_job", "tres_per_node", "tres_per_socket", "tres_per_task" }) do
		for item in (job[field] or ""):gmatch("[^,]+") do
			if not item:gsub("^gres[:/]", ""):match("^gpu[:=]?%d*$") then
				return true
			end
		end
	end
	return job.from_record
end

-- by_mean returns how many nodes of a partition's mean size give a job so many processors, with a task on each.
local function by_mean(partition, job, cpus)
	local nodes = given(partition.total_cpus) and math.ceil(cpus * partition.total_nodes / partition.total_cpus) or 1
	return math.min(nodes, math.ceil(cpus / (given(job.cpus_per_task) or 1)))
end

-- processors returns how many a job needs, unless it overcommits them.
local function processors(job)
	return math.max(given(job.min_cpus) or 1, (given(job.num_tasks) or 1) * (given(job.cpus_per_task) or 1))
end

-- spread returns how many nodes so many tasks need with so many on each, or 1 if either is unknown.
local function spread(tasks, per_node) return tasks and per_node and math.ceil(tasks / per_node) or 1 end

-- spreads_out reports whether a job has --spread-job, which gives each task a node of its own as far as they go.
local function spreads_out(job) return math.floor((job.bitflags or 0) / slurm.SPREAD_JOB) % 2 == 1 end

-- most_in returns the most accelerators that a job of so many processors may get in a partition, and the most on one of its nodes.
-- noted_nodes, if any, is how many nodes it is known to need.
local function most_in(partition, job, cpus, noted_nodes)
	local on_node, in_all, largest_first = hardware(partition)
	local per_node, tasks = given(job.ntasks_per_node), given(job.num_tasks)
	local nodes = given(job.max_nodes)
	local suited, cpus_on_each = not nodes and suiting(largest_first, job), given(partition.max_cpus_per_node) or math.huge
	if not nodes then
		nodes = math.max(count_hosts(job.req_nodes), given(job.min_nodes) or 1, spread(tasks, per_node), noted_nodes or 1,
			given(partition.min_nodes) or 1)
		if spreads_out(job) then -- a job of endless processors would take every node that it can use
			local usable = fewest(suited or largest_first, job, math.huge, cpus_on_each)
			nodes = math.max(nodes, math.min(usable, math.max(tasks or 1, math.ceil(cpus / (given(job.cpus_per_task) or 1)))))
		end
	end
	local count = math.max(gpus(job.tres_per_job), (tasks or nodes * (per_node or 1)) * gpus(job.tres_per_task))
	if given(job.ntasks_per_tres) then
		count = math.max(count, math.ceil((tasks or 1) / job.ntasks_per_tres))
	end
	if not given(job.max_nodes) then -- Slurm chooses, and takes at least as many as hold the job's processors and accelerators
		nodes = math.max(nodes, fewest(suited or largest_first, job, cpus, cpus_on_each),
			(narrowed(job) or not suited) and by_mean(partition, job, cpus) or 1,
			on_node > 0 and math.ceil(count / on_node) or 1)
	end
	nodes = math.min(nodes, given(partition.total_nodes) or nodes)
	count = math.max(count, nodes * gpus(job.tres_per_node), nodes * (given(job.sockets_per_node) or 1) * gpus(job.tres_per_socket))
	if job.shared == slurm.JOB_SHARED_NONE or partition.max_share == 0 then -- it gets all that its nodes have
		count = math.max(count, math.min(nodes * on_node, in_all))
	end
	return count, on_node
end

local function most_gpus(job, partitions, cpus, noted_nodes)
	local count, on_node
	for name, partition in pairs(partitions or {}) do
		if job.partition and ("," .. job.partition .. ","):find("," .. name .. ",", 1, true) or not job.partition and partition.flag_default == 1 then
			local here, on_each = most_in(partition, job, cpus, noted_nodes)
			count, on_node = math.max(count or 0, here), math.max(on_node or 0, on_each)
		end
	end
	return count or most_in({}, job, cpus, noted_nodes), on_node or 0
end

-- split returns how many of splay's licences a list has, and its other items.
local function split(list)
	local count, others = 0, {}
	for item in (list or ""):gmatch("[^,;]+") do
		if item:match("^[^:*]*") == LICENCE then
			count = count + (tonumber(item:match("%d+$")) or 1)
		else
			table.insert(others, item)
		end
	end
	return count, others
end

local function set_licences(job, list, count)
	local had, licences = split(list)
	-- Slurm refuses a list that has both "," and "|", so a job that asks for one licence or another is not held.
	if count == 0 and had == 0 or (list or ""):find("|", 1, true) then
		return
	end
	if count > 0 then
		table.insert(licences, 1, string.format("%s:%d", LICENCE, count))
	end
	job.licenses = table.concat(licences, ",")
end

-- These words in a job's AdminComment stand for what its record does not show. MAY_SHRINK marks a job on a fixed number
-- of nodes that would fit on fewer, and WHOLE one that takes its nodes whole. The number after TASKS is its tasks,
-- and that after PER_NODE is how many go on each node. A user's change cannot write that comment, so a change of
-- those two numbers is noted in the job's Comment. So is, after NAMED, how many nodes a change has named.
local MAY_SHRINK, WHOLE = "splay-may-shrink", "splay-whole-nodes"
local TASKS, PER_NODE, NAMED = "splay-tasks=", "splay-tasks-per-node=", "splay-named-nodes="
local LONGEST_COMMENT = 1024

local function with(comment, word) return (comment or "") ~= "" and comment .. " " .. word or word end

local function mark(job, word) job.admin_comment = with(job.admin_comment, word) end

local function pattern(word) return " ?" .. word:gsub("%-", "%%-") .. "(%d*)" end

-- number_in returns the number that follows a word in a comment, or nil.
local function number_in(comment, word) return given(tonumber((comment or ""):match(pattern(word)) or "")) end

local function marked(job, word) return (job.admin_comment or ""):find(word, 1, true) end

-- noted returns the latest number that a job's comments have for a word, or nil.
local function noted(job, word) return number_in(job.comment, word) or number_in(job.admin_comment, word) end

-- note has a request leave a job's Comment with this number after the word, or without the word if the number is nil.
-- The word is also left out where it would make the Comment longer than Slurm allows.
local function note(request, job, word, number)
	local comment = request.comment or job.comment or ""
	if number_in(comment, word) ~= number then
		comment = comment:gsub(pattern(word), "")
		local longer = number and with(comment, string.format("%s%d", word, number))
		request.comment = longer and #longer <= LONGEST_COMMENT and longer or comment
	end
end

local function add_splay_licences(job, partitions)
	-- A plugin is not told of --overcommit, but the commands then ask for fewer processors than tasks.
	local count = most_gpus(job, partitions, given(job.min_cpus) or processors(job))
	set_licences(job, job.licenses, count)
	if count > 0 and (given(job.min_nodes) or 1) > 1 and job.min_nodes == job.max_nodes
		and not (given(job.num_tasks) or given(job.ntasks_per_node) or job.tres_per_job or job.req_nodes) then
		mark(job, MAY_SHRINK)
	end
	-- A job with no accelerators has the rest as well, since a change may give it some.
	if job.shared == slurm.JOB_SHARED_NONE then
		mark(job, WHOLE)
	end
	if (given(job.num_tasks) or 1) > 1 and not given(job.max_nodes) then
		mark(job, string.format("%s%d", TASKS, job.num_tasks))
	end
	if given(job.ntasks_per_node) and not given(job.max_nodes) then
		mark(job, string.format("%s%d", PER_NODE, job.ntasks_per_node))
	end
	for _, word in ipairs({ TASKS, PER_NODE, NAMED }) do -- its Comment may be a copy of another job's
		note(job, job, word, nil)
	end
end

-- note_change notes what a job's record will not show of a change, and keeps the notes in a Comment that is replaced.
local function note_change(change, job, uid)
	if given(job.max_nodes) then
		return
	end
	-- Slurm refuses a user's TasksPerNode, but only after it has written the Comment.
	local operator = uid == 0 or uid and uid ~= job.user_id
	note(change, job, TASKS, given(change.num_tasks) or number_in(job.comment, TASKS))
	note(change, job, PER_NODE, operator and given(change.ntasks_per_node) or number_in(job.comment, PER_NODE))
	note(change, job, NAMED, given(change.req_nodes and count_hosts(change.req_nodes) or number_in(job.comment, NAMED)))
end

-- noted_nodes_after returns how many nodes a job needs after a change, by what its comments have noted.
local function noted_nodes_after(change, job)
	return math.max(spread(given(change.num_tasks) or noted(job, TASKS), given(change.ntasks_per_node) or noted(job, PER_NODE)),
		change.req_nodes and count_hosts(change.req_nodes) or noted(job, NAMED) or 1)
end

-- recount counts again when a job that waits is changed by the user with that id.
local function recount(change, job, partitions, uid)
	-- Only an administrator may set that comment, as slurm-hold does when it changes a job's licences.
	if job.job_state % 256 ~= 0 or change.admin_comment then
		return
	end
	note_change(change, job, uid)
	-- "NumNodes=1" would leave a job of 3 nodes the range 1-3, and the licences of 3. Here it means what "sbatch -N 1" does.
	if given(change.min_nodes) and not given(change.max_nodes) and change.min_nodes < job.min_nodes and job.min_nodes == job.max_nodes
		and marked(job, MAY_SHRINK) then
		change.max_nodes = change.min_nodes
	end
	local had = split(job.licenses)
	-- A job's record does not show all that narrows its choice of nodes.
	local before, after, changed = { from_record = true }, { from_record = true }, change.licenses ~= nil or narrowed(change)
	for _, field in ipairs({ "partition", "tres_per_job", "tres_per_node", "tres_per_socket", "tres_per_task", "min_nodes", "max_nodes", "min_cpus",
		"features", "min_mem_per_node" }) do
		before[field] = job[field]
	end
	before.num_tasks = gpus(job.tres_per_task) > 0 and math.ceil(had / gpus(job.tres_per_task)) or nil
	for _, field in ipairs({ "partition", "tres_per_job", "tres_per_node", "tres_per_socket", "tres_per_task", "min_nodes", "max_nodes", "min_cpus",
		"num_tasks", "ntasks_per_node", "cpus_per_task", "sockets_per_node", "shared", "req_nodes", "exc_nodes", "pn_min_cpus", "features", "min_mem_per_node" }) do
		local value = change[field]
		if type(value) == "number" and not (field == "shared" and value == slurm.JOB_SHARED_NONE) then
			value = given(value)
		end
		after[field], changed = value or before[field], changed or value ~= nil
	end
	if not changed then
		return
	end
	if marked(job, WHOLE) then
		before.shared, after.shared = slurm.JOB_SHARED_NONE, slurm.JOB_SHARED_NONE
	end
	-- Slurm keeps the accelerators that it counted for the tasks at first, and gives each node a task.
	if before.num_tasks then
		after.num_tasks = math.max(after.num_tasks, before.num_tasks, given(after.min_nodes) or 1)
	end
	-- A job with no limit on its nodes may have named them, which its record does not show.
	if not given(after.max_nodes) then
		after.min_nodes = math.max(after.min_nodes or 1, before.min_nodes or 1)
	end
	local function nodes(request)
		return math.max(given(request.max_nodes) or 1, given(request.min_nodes) or 1, count_hosts(request.req_nodes))
	end
	-- Slurm fills the processors that a node must have with tasks.
	if after.pn_min_cpus and before.num_tasks then
		after.num_tasks = math.max(after.num_tasks, math.ceil(before.num_tasks * after.pn_min_cpus * nodes(after) / (given(before.min_cpus) or 1)))
	end
	local shown = most_gpus(before, partitions, processors(before), noted_nodes_after({}, job))
	local count, on_node = most_gpus(after, partitions, processors(after), noted_nodes_after(change, job))
	-- A job's record does not show all that it asked for, such as its tasks. What is hidden grows with the job,
	-- up to all that its nodes have. Without a limit on those, it may have one for each processor or accelerator.
	if had > shown then
		local tasks = before.num_tasks or given(before.min_cpus) or 1
		local hidden = math.ceil(had * math.max(1, nodes(after) / nodes(before), (after.num_tasks or 0) / tasks, shown > 0 and count / shown or 1))
		local widest = given(after.max_nodes) or math.max(nodes(after), given(after.min_cpus) or 1, after.num_tasks or 1, gpus(after.tres_per_job))
		if on_node > 0 then
			hidden = math.min(hidden, math.max(widest * on_node, given(after.max_nodes) and 0 or had))
		end
		count = math.max(count, hidden)
	end
	set_licences(change, change.licenses or job.licenses, count)
end

-- update_splay_licences recounts one of the jobs that a change is for. Slurm passes the same request for each task of
-- an array, so a field that was filled in for one task must first be given the next one's own value. The request
-- carries the names of such fields in its script, which Slurm ignores in a change.
local function update_splay_licences(change, job, partitions, uid)
	local left_out = {}
	for _, field in ipairs({ "comment", "licenses" }) do
		if not change[field] then
			table.insert(left_out, field)
		elseif (change.script or ""):find("splay-filled-" .. field, 1, true) then
			change[field] = job[field] or ""
		end
	end
	recount(change, job, partitions, uid)
	for _, field in ipairs(left_out) do
		if change[field] and not (change.script or ""):find("splay-filled-" .. field, 1, true) then
			change.script = with(change.script, "splay-filled-" .. field)
		end
	end
end

function slurm_job_submit(job, partitions)
	add_splay_licences(job, partitions)
	return slurm.SUCCESS
end

function slurm_job_modify(change, job, partitions, uid)
	update_splay_licences(change, job, partitions, uid)
	return slurm.SUCCESS
end
